# A cache changed the draws above it

A lead of a model tester.

- **Symptom.** With `x.cache()` between two actions on `x.withColumn("r", F.rand())`, `r < 0.5` and `r >= 0.5` shared 235 of 1,000 rows.
- **Cause.** A draw is a function of the row's key, and a cached row had the key of its position in the cache's table.
- **Fix.** A cache stores each row's key as a last column (`StoredKeys`). Its layout has what the keys of a later join or union depend on: the keys' origins, and the columns in which the rows are unique. Checkpoints and splits store no keys, because no action computes them twice. For the refusal of repeated seeds a cache still counts as a table of its own, so a program that samples a cached aggregation and its source with one seed still runs.
- **A key per seed.** At first the position remained the key if the cached rows had passed a draw with the same seed, since that draw may have selected them by the stored key. The cache now derives the key of each such seed without binding its calls, and stores a further column only where a selection has changed it. The layout lists the columns that depend on the draw: without them, `rand(7)` above a filter of a cached `rand(7)` would not be independent of it. The position remains only where the uncached call is refused as ambiguous, or gets another generated seed.
- **Python maps.** Their keys are stored too, which adds a window to such a cache, and a sort if the rows have an order. It was not timed. The keys had also depended on the number of plan shapes that the script had seen, which a cache below the map changes. They now depend on the function's name and the origin of its input.
- **Not chosen.** Ignoring the cache below a draw would break the promise that all readers see its rows. Storing keys only in sessions that have drawn would miss `cache`, `count`, a draw, `unpersist`.
- **Tests.** `RandomTest` in `test_identity.py`. `DataFrameTest.drawsRepeatAfterASampleWithTheirSeedIsCached`.
- **Cost.** 8 bytes per cached row, and the keys' computation. The table has the median seconds of three runs of `cache().count()` over 20 million rows of two columns, on one worker with two cores of a busy host. The later build also has the release's other fixes.

| Cached relation | 0.4.0 | Afterwards |
| --- | --- | --- |
| A filter that keeps 5 million rows | 0.91 | 1.22 |
| A sum in 100,000 groups | 1.32 | 1.87 |
| `distinct`, 100,000 rows | 0.75 | 1.19 |
| A join and a sum in 50 groups | 0.86 | 1.31 |
| The top 10 rows | 0.99 | 1.08 |
