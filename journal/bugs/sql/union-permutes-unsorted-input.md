# A union with a sorted input permuted its other inputs

Found by a model tester, before a release had it. `lines.union(sorted).limit(3)` returned the three least lines instead of the first three. Writing `top5.union(large)` sorted all of `large` in one task.

**Cause.** `OrderedUnion` gave all rows of an unsorted input the same keys. Their values broke the ties, and a range partitioning sends ties to one task.

**Fix.** An unsorted input gets the keys of its `SourceOrder`. For inputs without any, such as Iceberg tables and joins, the ranges also include a hash of the row.

| Option | Why not |
| --- | --- |
| The hash as a sort key of the logical plan | No column could be pruned |
| The hash in every sort | `repartitionByRange` keeps equal keys together |

**Cost.** A written union with a sorted input is still shuffled and sorted, which 0.4.0 did not do. On a loaded machine, 3 million rows took 4.4 s, against 14.5 s before the fix and 4.5 s in 0.4.0; each is one run.

**Tests.** `RowOrderTest.keepsTheOrderOfFilesWithoutASort` and `severalTasksSortTheUnsortedInputOfAUnion`.
