# JSON with many keys occupied a planner beyond its timeout

Script: `connector-9-json-with-many-keys-hangs-planning`. Found by a model that tested the connectors.

- **Symptom.** Planning over 300,000 rows such as `{"u17":1}` took over 100 s, and continued after its cancellation.
- **Cause.** Each column's statistics were found by a linear search, without a check for cancellation.
- **Fix.** The search starts at the column's own index, and inference checks for cancellation. Over 100,000 inferred columns are refused, like the fields of a struct.
- **Cost.** The refusal. **Test.** `TextInferenceTest.inferenceOfManyJsonKeysIsBoundedAndCancellable`.
