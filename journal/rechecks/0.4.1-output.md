# Review of the clustered output and of the fixes of wrong answers

By a model reviewer, against 0.4.0, on 4 cores of a machine with a load of up to 190. Sizes and counts are exact; times are single runs.

## Fixed

**A bucket of rare prefixes kept its rows until the batch's end.** Late row groups then had the batch's first timestamps in their bounds. A bucket is now emitted 500,000 input rows after its first.
The input was 8 million rows in time order with 60 skewed hosts, written by one task in row groups of 16 MiB. The test is in `ClusteringWindowTest`, and fails without the limit.

| Build | Rows that a lookup by time reads | Widest row group, in input rows | Bytes per row of the main job (7 million clicks, 150 tasks, one core) |
| --- | --- | --- | --- |
| 0.4.0 | 0.87 million | 0.89 million | Not measured |
| Unlimited buckets | 3.12 million | 5.53 million | 95.4 |
| Now | 1.23 million | 1.47 million | 95.5 |

**`cache()` changed the partitions of a `mapInPandas`.** To store the order of files, it sorted the function's input above a join or a subquery. A function that counts its rows returned `[100]` with the cache, and `[25, 25, 25, 25]` without it and in 0.4.0.
A cache now adds no sort there, and so loses that order as in 0.4.0; `sql.md` says so. The test is in `test_order.py`.

## Costs that remain

- **A cache above a Python map** shuffles its rows twice for the keys of seeded draws, even if no draw follows. An identity `mapInArrow` of 3 million rows took 13.9 CPU s against 4.7, and its table had 85 MB against 58. Storing no keys would restore the wrong draws. `dataframes.md` has the cost.
- **An unavailable input** delays the job's commit, and also its leader's later commits to the same target. In 0.4.0 both committed. They end a second after the outage, or at once after `job cancel`. `transactions.md` has the cost.
- **With few hosts the buckets gain nothing.** The table above is 2.5% larger than that of 0.4.0.
- A small `INSERT ... SELECT` on MinIO sent 131 requests against 123.

## Checked without a find

| Subject | Check |
| --- | --- |
| The zstd encoder | Another generator than the test's: 38,353 pages (12.7 GB) of widths 19 to 128 and up to 8 MiB, with periodic, alternating, distant and nearly equal repetitions. 16,760 gained from repeated records. libzstd decoded each, at once and as a stream |
| Values | 600,000 rows in 19 columns, with NULLs, NaN, decimals, nested values, empty strings and strings of 1.3 MB, after a shuffle, a `DISTINCT` and a join. On MinIO with heaps of 1,500 and 160 MiB, DuckDB and pyarrow gave the source's hashes. So did Spark 4.1 with Iceberg 1.12, on local tables with `write.favor_compression=always` |
| Order | `ORDER BY`, `SORT BY`, `WRITE ORDERED BY`, `WRITE LOCALLY ORDERED BY` and a sorted export on MinIO |
| Two leaders | Seven concurrent series of jobs that share or chain their inputs, on a directory and a REST catalog: 268 jobs succeeded, none failed, and no announcement remained. Of 24 pairs with write skew, exactly one job of each committed |
| Inputs | One that refuses writes and the listing, and one whose bucket is deleted after the scan |
| A run killed before its decision | Later readers, a job that writes its input, `verify` and the rerun succeeded, and no announcement remained |
| Keys | 18 scripts on views and namespaces, repeated at once and after all the others |
| Caches | 8 actions on 17 cached DataFrames gave the results of 0.4.0, and 14 with ties or draws gave the same rows with and without the cache |

The changed assertions of `WriteSkewTest`, `StoredFormatTest`, `RowOrderTest`, `DataFrameTest`, `ClusteringWindowTest` and the encoder's tests are as strict as before.
`KnownMounts`, `PendingJobMarkers` and the keys of a lost state directory were only read. No worker loss, failover or sharded bucket was run.
