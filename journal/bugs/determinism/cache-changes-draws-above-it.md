# Caching an input changes the draws above it (open)

A lead of a model tester.

- **Symptom.** With `x.cache()` between two actions on `x.withColumn("r", F.rand())`, `r < 0.5` and `r >= 0.5` shared 235 of 1,000 rows.
- **Cause.** A draw is a function of the row's key, and a cached row has the key of its position in the cache's table.
- **Considered, not built.** Storing each row's key with the cache. The read would also need the key's origins and the draws that the rows have passed, and every cache would pay for keys. Ignoring the cache below a draw would break the promise that all readers see its rows.
- **Test.** `DataFrameTest.drawsRepeatAfterTheirInputIsCached`, which is expected to fail.
