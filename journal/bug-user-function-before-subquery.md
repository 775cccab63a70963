# A user function ran before the subquery that guards it

Script: `connector-7-user-function-runs-before-subquery-guard`. Found by a model that tested the connectors.

- **Symptom.** `id IN (SELECT ...) AND parse(amount) > 1` failed on a row that the subquery rejects.
- **Cause.** Conjuncts without a subquery run first. One that can fail becomes a prefilter and a recheck, but a user function must not be called twice.
- **Fix.** Such a conjunct keeps its position. It still runs first if it may be a join key, or precedes a join key or volatile call that can fail, which it may guard.
- **Cost.** The subquery sees the rows that the function rejects; not measured. **Test.** `CallCountTest.returnsTheExpectedValue`.
