# Review of aligned exceptions, early refutation and the operators

By a model reviewer who wrote none of the changes. The reference was DuckDB, on clusters of 2 to 5 local workers with heaps of 600 to 900 MB.
It found no wrong row, no false `ROW_COUNT_MISMATCH` and no hang.

## What ran

The generated data had duplicate click and order ids, NULL and frequent keys, ties, empty files, and keys of nine forms, including `-0.0`, NaN and strings of 16 to 40 bytes.
The jobs varied the ranking, the join order, further joins, hints and the hot keys' query, and drew their task counts, prefetch, relays and checkpoints.

| Area | Runs | Result |
| --- | --- | --- |
| Variants of the main job | 557 jobs: 418 with exception rows, 385 with `OncePerPartition`, 82 refuted | No difference |
| Skew splits | 285 of those ran on a build with lower thresholds. 34 split the last join, and 4 the stage that finds the exceptions | No difference |
| Earlier generators, new seeds | 725 jobs, 123 of them on Spark's position deletes, deletion vectors and equality deletes. 55 scripts and row-level changes against the plan without lookups | No difference |
| The main job on 2.5 million clicks, 40% of one unlisted visitor | 29 runs: 11 split the last join, and 16 spilled | Equal checksums, and one attempt tag |
| Kills, on 1 million clicks with two unequal duplicates | 14 of a worker, 13 of the leader | Equal checksums. A further run had no result, because the reviewer stopped its cluster; 11 of the 13 repeat its fault and main settings |
| Pending jobs of 0.4.0 | Killed in three different stages, and resumed by this build | Equal checksums |
| Seeded draws | Five pairs of runs beside 0.4.0 | Equal salts, and no more CPU time in total |
| Prefix buckets | 16 exports of nested, decimal, binary and constant columns whose encodings change between files, with and without `write.favor_compression` | No difference |

Not tested: an object store, more than 5 workers, and wall times, because the machine was overloaded.

## Remaining cost

A query of hot keys that is estimated below 1 MiB is joined in the scan, whatever its real size. With 1.9 million keys from `explode`, the scan took 24 CPU s in place of 2.
In 0.4.0 a later stage took 40 s for that join, so the job took 41 s against 53.

## Changed tests

| Test | Verdict |
| --- | --- |
| `CatalogReplyTest.refusedSwapKeepsBothViews` | It accepts a half-applied swap, which the expected failure did not. That is documented, and no definition is lost. Its union did not say which view has which definition, so it now asserts all three |
| `RestCatalogViewTest.viewOverAnotherCatalogIsRefused` | Looser: `isNotNull()` had replaced the rows of the accepted view. It asserts them again |
| `PlanRunner.runStages` | As strict: it treats `UNEQUAL_DUPLICATES` as a refutation only in the first attempt |
| `EnrichmentDifferentialTest.matchesDuckDb` | Stricter |
