# A cache changed the draws above it

A lead of a model tester.

- **Symptom.** With `x.cache()` between two actions on `x.withColumn("r", F.rand())`, `r < 0.5` and `r >= 0.5` shared 235 of 1,000 rows.
- **Cause.** A draw is a function of the row's key, and a cached row had the key of its position in the cache's table.
- **Fix.** A cache stores each row's key as a last column (`StoredKeys`). Its layout has what the keys of a later join or union depend on: the keys' origins, and the columns in which the rows are unique. Checkpoints and splits store no keys, because no action computes them twice. For the refusal of repeated seeds a cache still counts as a table of its own, so a program that samples a cached aggregation and its source with one seed still runs.
- **Open.** The position remains the key in two cases. If the cached rows have passed a draw with the same seed, that draw may have selected them by the stored key, so a fix needs a key per seed. Above a Python function of groups or partitions, the key would add a window and a sort to every cache.
- **Not chosen.** Ignoring the cache below a draw would break the promise that all readers see its rows. Storing keys only in sessions that have drawn would miss `cache`, `count`, a draw, `unpersist`.
- **Tests.** `RandomTest` in `test_identity.py`. `DataFrameTest.drawsRepeatAfterASampleWithTheirSeedIsCached` is expected to fail.
- **Cost.** 8 bytes per cached row, and the keys' computation. The table has the median seconds of three runs of `cache().count()` over 20 million rows of two columns, on one worker with two cores of a busy host. The later build also has the release's other fixes.

| Cached relation | 0.4.0 | Afterwards |
| --- | --- | --- |
| A filter that keeps 5 million rows | 0.91 | 1.22 |
| A sum in 100,000 groups | 1.32 | 1.87 |
| `distinct`, 100,000 rows | 0.75 | 1.19 |
| A join and a sum in 50 groups | 0.86 | 1.31 |
| The top 10 rows | 0.99 | 1.08 |
