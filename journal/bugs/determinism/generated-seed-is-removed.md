# `F.rand()` lost its seed

Script: `known-R19`. Found by a model tester.

- **Symptom.** In a lambda, a join condition or under two conditions, two actions drew other values.
- **Cause.** The planner removed a generated seed wherever it would refuse the user's.
- **Fix.** No seed is removed. An element draws by its index or key, and a pair by both keys. A call that cannot equal the one below it gets a seed from its plan id, which is equal in each action. The lambdas of `aggregate`, `zip_with` and `array_sort` have no index, so `IndexedElements` pairs each element with one.
- **Rejected.** Refusing all, because programs with one action were right. The first fix still refused those three lambdas, which a model tester found. Numbering the conflicts, because the numbers depend on the rest of the action.
- **Test.** `test_a_generated_seed_repeats_wherever_it_is_used` and `test_equal_elements_draw_independently_in_every_lambda` in `test_identity.py`.
