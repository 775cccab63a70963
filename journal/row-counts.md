# Counting rows between stages

**Problem.** A stage with one task read one of eight partitions, and the job succeeded with 25,001 of 100,000 rows (`plans-5`). Coverage was checked by task, and fingerprints compare a task only with its own repetition.

**Decision.** The planner checks that tasks cover partitions. Each batch reports the rows that it wrote, and the rows of each input that it read to the end. The leader adds them per attempt from the log, and compares them before a commit. The second scan of a plan with exceptions counts as one more read of the stage that shuffled the keys.

| Question | Choice |
| --- | --- |
| Count fetched or delivered rows? | Delivered. A fetched page can hold rows of neighboring partitions, and a relay recomputes the counts of its slices |
| `LIMIT`, or a join with an empty side | The batch omits the input. The sum is then only an upper bound. Draining the input would remove the gain of a limit |
| Skew splits | Only the first part counts the undivided inputs |
| Partial aggregations | Their row count depends on flushes, so a recomputed segment can differ, and readers may have seen either. The edge is skipped after a recomputation |
| Compare the scans at their leaves? | No: pruning and runtime filters may remove different rows there. The count is taken after the table's filters |

A plain lookup fails on any row id that its scan lacks, and emits no other row, so it needs no count.

**Cost.** One addition per page, and a few numbers per batch in the log, whose records are now of version 5. Jobs of version 4 resume, with their earlier batches uncounted.

The main job on 26 million realistic clicks, on 16 cores of an idle machine, ran alternately on 0.4.0 and on a build with these counts and most other fixes of this release. Each figure is the median of three verified jobs.

| Build | Wall seconds | CPU seconds |
| --- | --- | --- |
| 0.4.0 | 8.76, 7.92, 9.28, 8.59 | 120, 111, 129, 119 |
| With the counts | 7.62, 8.97, 9.03, 8.95 | 105, 126, 125, 125 |

The means differ by 0.1% in wall time and 0.3% in CPU time. The runs vary by 8%, so this shows no cost, but cannot resolve one of 1%.

**Tests.** `StageGraphTest` and `RowTotalsTest` make each check fire. `ScanPairTest` replaces a file between two scans on a real worker.
