# A user function ran before the subquery that guards it

Script: `connector-7-user-function-runs-before-subquery-guard`. Found by a model that tested the connectors.

- **Symptom.** `id IN (SELECT ...) AND parse(amount) > 1` failed on a row that the subquery rejects.
- **Cause.** Conjuncts without a subquery run first. One that can fail becomes a prefilter and a recheck, but a user function must not be called twice.
- **Undone fix.** In `73a9633e`, such a conjunct kept its position. A model that checked it showed that `int(code) IN (SELECT ...) AND is_number(code)` then failed, which `ac5a70b3` runs (`recheck-261`).
- **Fix.** The function keeps its position if no preceding subquery can fail on an outer row, and no conjunct that can fail may be a join key. Otherwise it may be the guard, and runs first as before.
- **Tests.** `CallCountTest.callsAUserFunctionAfterTheSubqueryThatGuardsIt`, and that class's queries with a guard after a subquery.
