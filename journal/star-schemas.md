# Star schemas: runtime pruning, join filters, shared aggregations and partition counts

A review found star-schema queries 10 to 14 times slower than DuckDB, and stages of 60,000 tasks on 0.3 GB. The queries in `benchmarks/star/` reproduce the first finding: up to 14 times where the fact table is clustered or partitioned by the dimension's key.

Figures are for TPC-H at scale factor 5 and 26 million realistic clicks, on one warm worker with 4 cores, against DuckDB 1.5.1. "Without" is the same commit with these rules reverted. The three alternated; the load average of the 32-core machine was between 30 and 140, so the CPU seconds (medians, in parentheses) are more reliable than the wall seconds.

| Query | Rule that applies | Without | With | DuckDB |
| --- | --- | --- | --- | --- |
| `date_dimension` | Pruning | 0.69, 0.63, 0.53 (1.3) | 0.39, 0.28, 0.25 (0.4) | 0.08, 0.06, 0.06 (0.1) |
| `four_dimensions` | Pruning | 0.87, 0.86, 0.96 (2.8) | 0.47, 0.44, 0.53 (1.1) | 0.19, 0.19, 0.19 (0.6) |
| `partition_subquery` | Pruning | 1.23, 1.32, 1.11 (2.9) | 0.39, 0.31, 0.37 (0.4) | 0.10, 0.08, 0.08 (0.2) |
| `latest_partition` | Pruning | 1.00, 0.92, 1.06 (1.9) | 0.58, 0.40, 0.41 (0.6) | 0.11, 0.07, 0.07 (0.1) |
| `clicks_by_day` | Pruning | 3.17, 2.96, 3.06 (11.0) | 1.54, 1.18, 1.32 (4.0) | 3.58, 3.15, 3.05 (11.9) |
| `year_over_year` | Pruning | 0.98, 1.15, 1.00 (1.7) | 0.65, 0.63, 0.59 (1.1) | 0.81, 0.75, 0.52 (1.3) |
| `two_facts` | Statistics, reduction, pruning | 2.10, 4.04, 2.59 (6.1) | 0.45, 0.56, 0.42 (0.5) | 2.31, 2.96, 2.74 (6.2) |
| `large_dimension` | Reduction by cost | 3.04, 3.65, 4.07 (10.7) | 2.14, 2.06, 2.76 (5.9) | 1.33, 1.25, 1.46 (4.7) |
| `scalar_buckets` | Sharing | 2.52, 3.10, 2.90 (5.9) | 1.36, 1.53, 1.54 (3.4) | 1.46, 1.80, 1.90 (4.1) |
| `repeated_joins` | Sharing | 3.69, 3.26, 3.09 (10.1) | 0.80, 0.82, 0.82 (1.9) | 2.30, 2.33, 2.66 (8.5) |
| `repeated_subquery` | Sharing | 2.06, 2.26, 1.93 (5.5) | 1.22, 1.18, 1.24 (3.1) | 1.41, 1.45, 1.58 (4.8) |
| `click_shares` | Sharing | 2.43, 2.58, 2.08 (6.9) | 1.88, 1.53, 1.49 (4.5) | 1.14, 1.40, 1.01 (3.3) |
| `clicks_of_buyers` | None | 1.71, 2.01, 1.88 (5.1) | 1.78, 1.97, 1.86 (5.4) | 1.24, 1.09, 1.26 (3.6) |
| `many_joins` | None | 2.40, 2.37, 2.20 (6.0) | 2.65, 2.31, 2.75 (6.1) | 2.17, 1.67, 1.79 (5.8) |

The operator trees of all 22 TPC-H queries are unchanged. Over three alternating runs, the geometric mean of their medians was 1.10 s without and 1.06 s with the rules (2.57 and 2.52 CPU s).

## Runtime pruning

The worker already holds a broadcast join's table before it opens the probe side, and the broadcast is already a lineage edge. So pruning is derived from the operator tree when a batch starts (`JoinPruning`), and needs no new stage, plan field or scheduler rule.

- A scan may skip only rows that the join would drop. A worker that cannot hold the table does not prune and still gives the same fingerprints.
- The predicate is a balanced tree of ranges, not an `IN` list, because the pruner compares literals one by one for each row group.
- **First version: open a new scan with the longer predicate.** The worker had already prefetched the planned scan, so a remote file would be fetched twice. The predicate now goes to the open scan. A wrapper that fails to forward it silently turns pruning off, which happened once; `RuntimePruningTest` runs a real worker for that reason.
- **Not built: divide only the remaining files among the tasks.** It would balance the load: `date_dimension` uses 0.17 CPU s in a stage of 0.12 s on 4 cores. But every batch would have to derive the same division, also without memory for the table, and row ids would change. Shuffling the planned file order was rejected too, because it scatters the rows of partitioned writes.

DuckDB's time on `clicks_by_day` suggests that it does not prune through `CAST(click_ts AS DATE)`.

## Semi-join reduction by cost

The rule required an estimated selectivity of at most 20%. A predicate that statistics cannot estimate counts as 33%, so `large_dimension` shuffled all of `lineitem`, 1 GB, to keep under 3% of it. The rule now compares the bytes that it keeps out of the shuffle with a cost per probe, so wide rows are filtered sooner than narrow ones. The constants are first guesses that changed no TPC-H plan; they were not tuned.

Keys that exceed the broadcast threshold had no filter at all. They now become a blocked Bloom filter that is made of ordinary operators: `bit_or(mask) GROUP BY word_index`, then a semi join. With `join.broadcast_threshold=4m`, which forces it:

| Query | No filter | Bloom filter | Shuffled bytes |
| --- | --- | --- | --- |
| `clicks_of_buyers`, string keys | 4.68, 4.77, 4.63 (16.1) | 3.16, 2.22, 2.39 (7.7) | 3,403 to 54 MB |
| `large_dimension`, integer keys | 3.18, 2.99, 3.06 (10.8) | 2.24, 2.28, 2.38 (7.6) | 993 to 32 MB |

A probe costs about 45 ns more than one of an exact integer filter, so exact keys are used where they fit. A dedicated operator would be faster, but needs its own merging, memory accounting and fingerprints.

**Wrong guess: descending through unions would be enough for `two_facts`.** Its plan did not change. The distinct count of a column was the largest count of any row group, so a date key that clusters the table seemed to have about as many values as one row group, and every dimension seemed to match all of them. Counts of row groups with disjoint ranges now add up, and are extrapolated to the unsampled ones.

## Shared aggregations

`PlanFusion` merges plans of one shape. Common conjuncts remain a filter, the others become a disjunction and `FILTER` clauses. An argument that can fail is wrapped in `CASE`, and a differing conjunct that can fail prevents the merge.

- Scalar aggregations are merged before join ordering, because different filters lead to different join orders. Grouped ones are merged after semi-join reduction, which cannot enter a shared plan.
- A merge must lower the estimated bytes of scans and joins. `click_shares` therefore has three scans, not one: its subqueries read disjoint sets of columns.
- Equal joins that no aggregation follows are not shared, since storing their rows can cost more than computing them again. This was not measured.
- One of 600 generated queries differed from DuckDB 1.5.1, which returned 9 for a distinct count of 299. With its optimizer disabled it agrees, so the test disables it.

## Partition counts

A five-way self-join of an aggregation over 218 MB planned 60,000 tasks, because each join on columns of different tables multiplies the error of its estimate. The plan is fixed at submit, so the count cannot follow the shuffle's measured size without a change to the scheduler. It is instead limited by the scans' sizes from file metadata, with a factor of 2 for growth: 252 tasks. The estimates themselves remain wrong, and can still prevent a broadcast.

**Counts from measured sizes were not built, because batches already merge small tasks.** The main job on 37.5 million simple clicks, two workers of two cores, two runs each:

| `shuffle.partitions` | Batches of the deduplication | Stage CPU s | Spilled MB |
| --- | --- | --- | --- |
| 8 | 8 | 62.9, 62.1 | 1,700 |
| 64 | 22, 23 | 34.6, 41.6 | 0 |
| Planned: 1,589 and 299 | 40, 32 | 34.2, 38.4 | 0 |
| 4,000 | 37, 33 | 36.7, 35.0 | 0 |

Between 64 and 4,000 the count is lost in the noise. Too few partitions do cost, and a measured size would help only where the estimate is more than 25 times too low.

## Short queries at a larger scale

The four short queries were repeated with each fact file linked 32 times (960 million rows), on one warm worker with 4 cores of a loaded machine, alternating with DuckDB 1.5.1.
Cells are the wall seconds of the second and third run.

| Query | Planned file order | Interleaved files | DuckDB |
| --- | --- | --- | --- |
| `partition_subquery` | 2.57, 2.54 | 1.56, 1.41 | 1.01, 0.97; then 0.97, 0.91 |
| `latest_partition` | 1.22, 1.13 | 0.82, 0.72 | 0.50, 0.55; then 0.53, 0.54 |
| `four_dimensions` | 4.14, 3.49 | 4.72, 4.14 | 2.51, 2.99; then 3.02, 2.91 |
| `date_dimension` | 1.03, 1.18 | Run only under a profiler | 0.55, 0.68 |

The first two used about as much CPU time as DuckDB, but under two cores: the remaining files were adjacent, and fell into one to three batches. Below an aggregation no write
sees the file order, so there the planner now orders the files by their bit-reversed indexes. `date_dimension` spends about a third of its CPU time on parsing and collecting
the footers of 7,800 row groups, of which it reads 4%.

On the same worker, `large_dimension` at scale factor 5 took 1.34, 1.73 and 1.61 s against DuckDB's 0.90, 1.03 and 1.07 s, and zstd is half of its CPU time. `regexp_extract`
on 26 million non-ASCII URLs took 6.80, 6.61 and 6.16 s against 6.33, 6.25 and 6.78 s, so its earlier miss was the warm-up of a short run.

## What remains

`clicks_of_buyers` and `large_dimension` decode every column of every fact row before the join drops 97% or more of them. Applying the join's keys inside the Parquet reader is the next step.
