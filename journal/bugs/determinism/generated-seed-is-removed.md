# `F.rand()` lost its seed

Script: `known-R19`. Found by a model tester.

- **Symptom.** In a lambda, a join condition or under two conditions, two actions drew other values.
- **Cause.** The planner removed a generated seed wherever it would refuse the user's.
- **Fix.** No seed is removed. An element draws by its index or key, and a pair by both keys. A call that cannot equal the one below it gets a seed from its plan id, which is equal in each action. The lambdas of `aggregate`, `zip_with` and `array_sort` have no index, and are refused.
- **Rejected.** Refusing all, because programs with one action were right. Numbering the conflicts, because the numbers depend on the rest of the action.
- **Test.** `test_a_generated_seed_repeats_wherever_it_is_used` in `test_identity.py`.
