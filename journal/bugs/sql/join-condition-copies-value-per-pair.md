# A join condition copies a long value for each pair

Script: `stress-12-join-condition-copies-array-per-row`. Found by a model that ran stress tests.

- **Symptom.** `array_contains` on a collected array of 400 KB asked for 782 MiB.
- **Cause.** The residual condition got 2,048 pairs as views, which the function flattened. Other operators get pages that are already bounded by their flattened size.
- **Fix.** `PairCursor` divides the pairs by the same bound, 8 MiB.
- **Cost.** One pass over the lengths of a condition's variable-width arguments; not measured. **Test.** `SmallHeapTest.processesLongValues`.
