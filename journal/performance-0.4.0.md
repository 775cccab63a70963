# The final measurements of release 0.4.0

[Performance](../docs/performance.md) has the commands and the summary. This entry has the runs that it condenses, and what went wrong.

## What went wrong

- To save time, several benchmarks shared one VM on disjoint cores. They also shared its disk, and Lineal's log and commits wait for `fsync`. Single jobs stalled for
  5 to 20 s without using more CPU time: one TPC-H query took 6.18 s instead of 0.6 to 0.8, and a `SELECT 1` 10.5 s. The disk is the likely cause; no run isolated it.
  DuckDB does not sync its output, so the TPC-H ratio may be too high. Measure disk-bound work alone.
- In the second series the VM's CPUs waited 2,439 s for the host within 707 s, and then 583 s within 570 s. Several benchmarks reached their time limit after two rounds.
- Concurrent Maven builds corrupted a jar in their shared repository, so the second series has no TPC-H and no baseline.
- The five pipelines reached their time limit twice without a result.

Against 0.3.0, with seed 4401, a running cluster took 6.0 s (6.0 to 6.1) against 8.0 (7.8 to 8.5), and new workers 9.0 (8.9 to 9.2) against 10.3 (10.3 to 13.9). The random stage wrote 0.14 GB against 0.95, which meets the target of a fifth.

## Runs

Wall s / CPU s, by round. A third series ran the main job alone at `a83eef7b`, and its CPUs waited 3 s for the host within 274 s:

| Engine | String ids |
| --- | --- |
| Lineal, running cluster | 6.61/95, 7.26/103, 6.67/95 |
| Lineal, new workers | 9.21/129, 8.85/124, 8.85/126 |
| Polars | 10.71/135, 11.49/155, 11.14/152 |
| The baseline commit | 27.49/392, 22.49/339, 21.61/324 |

Its speedup over Polars is 1.62, against 1.73 to 2.24 in the second series, so contention probably slowed the peers more than Lineal. The second series, at `19f2b45f`:

| Engine | Written by Spark | `BIGINT` ids | String ids |
| --- | --- | --- | --- |
| Lineal, running cluster | 7.67/104, 6.14/87, 6.09/85 | 7.11/85, 5.94/78 | 8.56/106, 7.26/99 |
| Lineal, one new process | 9.08/112, 7.64/98, 8.37/107 | 8.04/94, 10.17/96 | 15.82/128, 8.69/107 |
| Lineal, new workers | 12.84/165, 7.98/109, 8.88/124 | 10.46/126, 10.64/124 | 15.79/167, 8.86/122 |
| Polars | 13.24/164, 12.29/160, 10.97/143 | 12.64/147, 11.60/148, 10.13/132 | 19.19/225, 17.25/205 |
| DuckDB | 15.82/173, 12.00/134, 11.66/122 | 13.91/135, 12.18/125, 14.15/135 | 22.04/220, 15.35/169 |
| 0.3.0, running cluster | | | 11.48/143, 9.48/126 |
| 0.3.0, new workers | | | 25.34/208, 12.29/165 |
| Spark | | | 81.92/863, 91.42/781 |

| Benchmark | Lineal | Compared with |
| --- | --- | --- |
| Production path | 13.21/145, 10.96/129 | 0.3.0: 16.21/185, 17.48/188, 12.47/148 |
| The same with 2 cores of 256 MiB | 91.5/136, 95.6/135 | 0.3.0: 134.3/206, 111.2/175, 159.0/194 |
| Skewed input | 9.34/127, 9.89/133, 8.77/118 | Without skew: 6.26/86, 6.84/91, 6.94/91 |
| Simple clicks | 21.78/194, 15.51/205, 14.12/202 | 0.3.0: 34.70/180, 13.40/181, 12.79/180 |
| TPC-H, geometric mean | 0.814, 0.728, 0.626 | DuckDB: 0.301, 0.241, 0.275 |
| Partitioned output | 13.52, 18.37, 11.05 | Unpartitioned: 10.92, 9.09, 6.21. Spark: 96.0, 91.4 |
| Gzip JSON ingest | 8.15, 6.74, 6.17 | Spark: 18.38, 17.10, 17.18 |
| `MERGE` | 2.49, 2.65, 1.95 | Spark: 16.24, 17.50, 15.75 |
| Compaction | 2.02, 2.01, 1.80 | Spark: 9.51, 9.79, 9.29 |
| One-row `INSERT` at `10420a91`, medians of seven | 1.63, 1.62, 1.71 | 0.3.0: 3.08, 3.13, 3.05 |

TPC-H's worst ratios are those of its shortest queries (2, 11 and 16: 5.0 to 5.5), and the best those of 21 and 13 (1.2), so a job's fixed cost dominates.
The commit of 237,000 files was measured before the last changes to the commit path.
