# Measurements before release 0.4.0

The performance page had these figures until the final measurements of 0.4.0 replaced them. Each section names its commit.
Unless stated, the machine is an idle 32-vCPU AMD EPYC VM, each engine runs on the same 16 cores in fresh processes, and a cell is a median with its range.

## Main job on realistic data

26 million clicks, commit `38c4e71d`, on three variants that were not used for tuning. The engines alternated for three rounds, and every output matched the DuckDB reference.
[The journal](target-measurements.md) has every run.

```sh
benchmarks/run main_job --seed 301 --engines spark,comet,polars,duckdb2,RELEASE_0.2.0/bin/lineal,lineal
# likewise with --seed 302, and with --seed 303 --id-type bigint
benchmarks/run main_job --seed 301 --engines lineal --rand-seed 42
LINEAL_AOT=off benchmarks/run main_job --seed 301 --engines lineal
```

| Wall s | Seed 301 | Seed 302 | Seed 303, `BIGINT` ids | Median CPU s, by seed |
| --- | --- | --- | --- | --- |
| Lineal | 9.5 (9.3 to 9.7) | 9.4 (8.7 to 9.4) | 7.1 (6.9 to 7.2) | 130, 131, 98 |
| Lineal with `RAND(42)` | 9.4 (9.3 to 10.0) | | | 130 |
| Lineal without the start-up cache | 12.0 (11.4 to 12.3) | | | 161 |
| Lineal 0.2.0 | 16.8 (16.5 to 18.0) | 15.9 (15.8 to 16.6) | 11.7 (11.0 to 12.0) | 252, 239, 174 |
| Spark 4.3.0 | 42.9 (41.2 to 47.2) | 42.5 (42.0 to 44.5) | 34.7 (34.4 to 35.4) | 588, 584, 464 |
| Spark 4.1.4 with Comet 1.2.0 | 28.2 (27.4 to 28.6) | 29.3 (28.9 to 29.9) | 24.6 (23.6 to 25.5) | 362, 381, 305 |
| Polars 1.44.2, one process | 10.2 (9.8 to 10.5) | 10.1 (9.9 to 10.3) | 7.5 (7.5 to 7.7) | 139, 137, 101 |
| DuckDB 2.0, one process | 10.8 (10.5 to 11.7) | 10.9 (10.4 to 11.4) | 7.2 (7.0 to 7.5) | 124, 133, 86 |

A speedup is the other engine's wall time over Lineal's in the same round.

| Measure | Target | Seed 301 | Seed 302 | Seed 303 | Result |
| --- | --- | --- | --- | --- | --- |
| Speedup over Spark | 5 | 4.4 (4.4 to 5.1) | 4.5 (4.5 to 5.1) | 4.9 (4.8 to 5.1) | **Missed** |
| Speedup over Comet | 4 | 3.0 (2.9 to 3.0) | 3.2 (3.1 to 3.4) | 3.4 (3.3 to 3.7) | **Missed** |
| Speedup over the faster of Polars and DuckDB | 1.2 | 1.05 (1.05 to 1.12) | 1.09 (1.07 to 1.13) | 1.00 (0.96 to 1.08) | **Missed** |
| CPU time over this plan's roofline, 70 s | At most 2 | 1.86 (1.83 to 1.94) | 1.87 (1.74 to 1.88) | No estimate | Met |
| CPU time over the original roofline, 72 to 45 s | At most 2 | 1.8 to 2.9 | 1.8 to 2.9 | No estimate | Met for 72 s, **missed** for 45 s |
| Output size over Spark's | At most 110% | 103% | 103% | 107% | Met |
| Speedup over 0.2.0 | | 1.8 (1.7 to 1.9) | 1.7 (1.7 to 1.9) | 1.6 (1.5 to 1.7) | |
| Shuffled GB; 0.2.0 in parentheses | | 1.7 (7.2); 2.7 with `RAND(42)` | 1.6 (7.6) | 1.9 (6.3) | |

Both rooflines are estimates for string identifiers. [The first](late-materialization.md#what-remains) is for the late-materialized plan.
The original one, on which the target was set, assumes one shuffle of the wide rows: 72 s with compression, and 45 s without.

Unless stated, Lineal uses the default [start-up cache](../docs/internals/benchmarks.md#the-start-up-cache). It is trained on a general SQL script over generated realistic and simple clicks,
which shares the main job's columns and most of its operators, but not its SQL, rows or URL vocabulary. The cache of 0.2.0 was trained on the main job with simple data.

## Comparison with release 0.3.0

The main job on 26 million realistic clicks of unused variants, in three alternating rounds. Every output matched the DuckDB reference.
Rounds differed by up to a quarter.

```sh
benchmarks/run main_job --seed 1951 --engines polars,RELEASE_0.3.0/bin/lineal,lineal    # also with --running-cluster
benchmarks/run main_job --seed 1952 --id-type bigint --running-cluster --engines polars,duckdb2,lineal
benchmarks/run main_job --seed 1951 --production --running-cluster --engines RELEASE_0.3.0/bin/lineal,lineal
```

| Measure | 0.3.0 | Commit `f62ad927` | Ratio within a round | Target |
| --- | --- | --- | --- | --- |
| Running cluster, wall s; Polars takes 10.9 (10.5 to 11.5) | 8.4 (8.1 to 8.5) | 6.6 (5.8 to 6.8) | 1.65 (1.55 to 1.97) over Polars | 2: **missed** |
| Running cluster, CPU s; Polars takes 149 | 118 (110 to 119) | 92 (79 to 94) | | |
| Fresh processes, wall s; Polars takes 9.8 (9.0 to 10.1) | 8.8 (8.8 to 9.2) | 8.2 (8.0 to 8.3) | 1.19 (1.09 to 1.27) over Polars | 1.5: **missed** |
| `BIGINT` ids on a running cluster, wall s; Polars takes 7.5 and DuckDB 7.4 | | 5.2 (4.7 to 5.6) | 1.40 (1.30 to 1.59) over the faster | 2: **missed** |
| Output, GB | 3.14 | 2.93 | | |
| Random stage, GB, at `4995a504` with seed 941 | 1.03 | 0.17 | 0.17 | 0.2: met |
| MinIO over HTTPS, checkpoints, 60,000 partitions: CPU s per input GB | 36.0 (33.7 to 39.4) | 29.0 (27.7 to 32.0) | 0.86 (0.70 to 0.89) | 0.65: **missed** |
| The same, wall s | 11.2 (10.7 to 12.3) | 9.4 (9.2 to 10.2) | | |

With one visitor on half of both inputs (`--rewrite skewed`), the job takes 9.3 s (9.0 to 10.0) against 7.3 (6.6 to 8.4), which is 1.27 times as long; the target is 1.5.
Those are six runs on a running cluster at `cc7e5246`, whose outputs were not verified; a run on one million clicks was.

One row that differs from another only in its URL refutes the [speculation](../docs/internals/architecture.md#active-rows) of `DISTINCT`. That job takes 201 CPU s (193 to 210), against 108 (90 to 119) with `distinct.speculation=never`:
three alternating runs on 8 cores of a loaded machine, with equal row counts. Later writes to the same table do not speculate.

## Comparison with release 0.2.0

Commit `af8fd978`, three alternating runs of each version (two of TPC-H), every output verified. The target is to be no slower than 0.2.0.
[The first section](#main-job-on-realistic-data) compares them on realistic data.

```sh
benchmarks/run main_job --data simple --seed 305 --engines RELEASE_0.2.0/bin/lineal,lineal   # plus the row's option
benchmarks/run queries tpch --engines lineal --runs 1                                        # in each checkout, in turn
```

| Workload | 0.2.0 s | `af8fd978` s | Ratio of medians | Target | Result |
| --- | --- | --- | --- | --- | --- |
| 100 million simple clicks | 11.2 (10.8 to 11.5) | 11.2 (10.6 to 12.2) | 1.00 | At most 1 | Met |
| The same, `--set shuffle.partitions=60000` | 12.3 (11.6 to 13.0) | 13.3 (12.4 to 13.5) | 1.08 | At most 1 | **Missed** |
| The same, `--memory-per-core 512` | 10.9 (9.9 to 11.4) | 11.6 (11.5 to 12.4) | 1.07 | At most 1 | **Missed** |
| TPC-H, scale factor 10, geometric mean of the 22 queries | 0.67 (0.65 to 0.68) | 0.69 (0.68 to 0.70) | 1.03 | At most 1 | **Missed**; the ranges overlap |

On simple data the main job shuffles 6.7 GB, where 0.2.0 shuffled 6.6 GB. TPC-H's queries 11 and 17 are 26% and 19% slower, and query 10 takes 12% less time.

## Query plans

The target is at most 1.5 times DuckDB 1.5.1's wall time. **These were measured on a heavily loaded machine**, on one warm worker, alternating with DuckDB:
three runs after a discarded first one. The commands start a new cluster for each run, so their times include JIT compilation and are longer. Every result matched DuckDB's.

```sh
benchmarks/run queries realistic --engines lineal,duckdb --clicks 4200000 --cores 8                  # commit 8ee46bcf
benchmarks/run queries star --engines lineal,duckdb --scale-factor 5 --clicks 26000000 --cores 4     # commit ee4c4f5
```

| Query | Lineal s | DuckDB s | Ratio | Result |
| --- | --- | --- | --- | --- |
| [`RANK` in two partitions](parallel-windows.md) | 0.98 (0.78 to 1.02) | 0.68 (0.57 to 0.70) | 1.4 | Met |
| [`ROLLUP` with three distinct counts](grouping-sets.md) | 2.68 (2.38 to 3.23) | 2.68 (2.65 to 3.06) | 1.0 | Met |
| `CUBE` | 0.65 (0.61 to 0.76) | 0.83 (0.65 to 0.89) | 0.8 | Met |
| Nine of the 14 [star-schema queries](star-schemas.md) | Medians of 0.45 to 2.65 | 0.75 to 3.15 | 0.16 to 1.5 | Met |

A job has a fixed cost of about 0.15 s, so the other queries ran on [larger inputs](star-schemas.md), two or three times each, at about commit `76dd21e7`:

| Query | Lineal s | DuckDB s | Ratio | Result |
| --- | --- | --- | --- | --- |
| `regexp_extract` on 26 million non-ASCII URLs | 6.16 to 6.80 | 6.25 to 6.78 | 1.0 | Met |
| `latest_partition`, 960 million rows | 0.72 to 0.82 | 0.53 to 0.54 | 1.3 to 1.5 | Borderline |
| `four_dimensions`, the same rows | 4.14 to 4.72 | 2.91 to 3.02 | 1.4 to 1.6 | Borderline |
| `partition_subquery`, the same rows | 1.41 to 1.56 | 0.91 to 0.97 | 1.6 | **Missed** |
| `date_dimension`, the same rows | 1.03 to 1.18 | 0.55 to 0.68 | 1.8 | **Missed** |
| `large_dimension`, scale factor 5 | 1.34 to 1.73 | 0.90 to 1.07 | 1.5 to 1.7 | **Missed** |

A new worker is slower: `RANK` on 11.1 million clicks took 3.9 s against DuckDB's 1.3 s (one run).

## MERGE

Merging 1% late orders into 20 million rows, which rewrites every file, took 7.0 s (6.4 to 8.5) against 28.7 s (25.5 to 44.8) for Spark 4.1 with Iceberg, on 4 cores of a heavily loaded AMD EPYC VM, at about commit `f3ccc2ad`. It turned 30 files into about 85, because tasks split files and new rows get their own. [The journal](row-level-statements.md#speed) has the statement and the runs.

## Lost and slow workers

60 one-core workers and 20 stores, 220 million realistic clicks, default settings, commits `82138a03` and `af8fd978`. A cell is a multiple of the version's fastest run
without faults, which took 69.9 s, and 107.8 s with 0.2.0. **Most cells are one run,** the versions did not alternate, and the scan alone varied from 25 to 44 s.
Every output was verified, and neither commit rolled back. [The journal](recovery-on-vms.md) has the method and all runs.

| Fault | Time over failure-free | 0.2.0 | Target: median, worst |
| --- | --- | --- | --- |
| None, with the default copies | 1.08; at worst 1.11 of three | 1.03 | 1.08: borderline |
| One link of 10 Mbit/s | 1.16 | 1.89 | 1.15, 1.3: **missed** |
| One link of 25 Mbit/s | 1.12 and 1.29 | 1.93 | **Missed** |
| One disk of 2 MiB/s | 1.17 | 1.08 | **Missed** |
| One worker stopped 90% of the time | 1.20 | 2.64 | **Missed** |
| Its peers cannot reach it; it cannot reach them | 1.30; 1.06 | 1.28; 0.92 | **Missed**; met |
| 5% of the workers fall silent every sixth of the job, on a new cluster | 1.65; 1.56 with `RAND(42)` | 2.34 | 1.3, 1.6: **missed** |
| All of these, and a leader kill | 2.24 | Cancelled at 3.37 | 1.6, 2.0: **missed** |

Without faults, duplicated work is an estimated 0.3 to 1.5% of the CPU time (target 3%).

Of about 110,000 [simulated fault schedules](../docs/internals/simulator.md) from seed 910,000,000 on, one failed, and commit `216e79c9` fixes it. The target of 1,000,000 has not been run since release 0.3.0,
where [one to five failed](progress-timeout.md). 5,000 schedules detect the removal of each protection.

## Worker loss on one machine

The main job on realistic data with default settings, commit `48968af3`: 20 one-core workers of 1 GiB on 20 cores. In each faulted run, one worker (5%) is killed or stopped with SIGSTOP
at a random time, and then replaced. Every output matched the DuckDB reference. **Other programs shared the cores** (load average 38 to 89), so runs with and without a fault alternated for three rounds.
A ratio is a run's time over that of its round's run without a fault. Of two concurrent main jobs, the slower one counts. The limit is [P5](../docs/reference/guarantees.md#p5-bounded-slowdown)'s 2.5.

```sh
benchmarks/run worker_loss --cores 20 --seed 9262
benchmarks/run worker_loss --cores 20 --seed 9261 --clicks 8000000
```

| Million clicks | Jobs | No fault, s, by round | Ratios with SIGKILL | Ratios with SIGSTOP |
| --- | --- | --- | --- | --- |
| 26 | 1 | 16.7, 7.9, 8.9 | 1.06, 1.04, 1.00 | **1.90**, 0.98, 1.14 |
| 26 | 2 | 25.3, 14.4, 15.3 | 0.81, 1.35, 0.98 | 0.89, 1.15, 1.09 |
| 8 | 1 | 7.3, 5.3, 5.2 | 0.95, 1.05, 0.92 | **2.21**, 0.98, 1.17 |
| 8 | 2 | 11.6, 8.7, 8.1 | 1.77, 0.98, 0.99 | 0.95, 1.06, 0.89 |

Ratios below 1 show the noise. The bold runs met their cluster's first loss and rolled back, because that commit did not copy a short job's random stage.
At commit `7346e2f5`, the first SIGSTOP on three new clusters gave **1.12, 1.07 and 1.11** without a rollback (8 million clicks, seed 9271, 20 cores of an AMD EPYC, outputs verified).

## Shared clusters

`benchmarks/run pools --clicks 8000000 --seed 38 --cores 3 --workers 1 --worker-memory 4g --runs 4` at `261e5502`, without the start-up cache, on a loaded machine. [The journal](pools.md) has noisier series.

| Measure | Result | Target |
| --- | --- | --- |
| The main job beside 50 clients, over its time alone | 1.81 (1.67 to 1.93) | 2.2 |
| The same with a minimum share of 80% | 1.33 (1.19 to 1.36) | 1.35 |
| One client's p99, over its idle p99 | 2.3 | 4 |
| Error of the remaining time, on the data that its cost factor was fitted to: a warm job alone; beside 50 clients; a first job | 7 to 17%; 19 to 46%; up to 74% | 25%: **missed** for the last two |
| Store requests of two idle coordinators, over 0.3.0's ([one run](idle-cluster.md), `adf6b143`) | 0.064 | 0.1 |

## Figures of release 0.2.0

The rest was measured for release 0.2.0, on simple data, and not again. The recovery and checkpoint rules have changed since.
[The journal](performance-0.2.0.md) has each run with its command and hardware, and also the operator, shuffle and file format benchmarks.

### Preemption

The target is at most 1.3 times the failure-free time, and [promise P5](../docs/reference/guarantees.md) is 2.5 times. The last three rows lose workers 35 to 450 times as often as the promise assumes.

| Cluster and schedule | Commit | Time over failure-free | Target |
| --- | --- | --- | --- |
| 20 workers, a CPU-bound job of 35 minutes, 5% killed every 10 minutes; replaced, and not replaced | `8cd5e4b` | 1.01 and 1.09 (one run each) | Met |
| 782 workers, 5% killed at once | `2e57aba` | 1.19 (one run) | Met |
| 782 workers, `checkpoint=never`, one kill and a rollback of 60,000 tasks | `6426c22` | 1.84 (one run) | **Missed** |
| 24 workers, 5% lost without connection resets per sixth of the job | `a2d5a08` | 1.70 (1.49 to 2.10) | **Missed** |
| 20 workers on one machine, 5% killed per sixth of the job | `bef28c1` | 1.39, at worst 1.55 | **Missed** |
| The same with 40 workers | `bef28c1` | 1.49, at worst 1.88 | **Missed** |

On 782 workers, unplanned link failures cost 1.84 times by themselves, and 7.15 times together with kills and a failover (one run each).

### Simulation

| Measure | Commit | Result |
| --- | --- | --- |
| The leader's scheduler, 6 x 60,000 tasks on 1,000 workers | `b3fcb52` | 0.5 to 4.2 million task completions per second (target 100,000), in at most 43 MiB |

### Other jobs and operations

| Measure | Command: `benchmarks/run` | Commit | Result | Target |
| --- | --- | --- | --- | --- |
| Main job, 100 million simple clicks | `main_job --data simple` | `a2d5a08` | 5.4 times as fast as Spark, 3.4 times Comet. Commit `af8fd978` took [the same time](#comparison-with-release-020) | 5 and 3: met by 0.2.0 |
| TPC-H, scale factor 10 | `queries tpch` | `312b23b` | 5.9 times as fast as Spark; at least 2.9 on each query | 2.5: met |
| Five pipelines, 100 million clicks | `queries pipelines` | `312b23b` | 5.5 times as fast as Spark (one run) | 2.5: met |
| Failover after SIGKILL, loaded machine | `failover` | `aaca4bb` | 1.49 s (1.41 to 1.89); 2.14 s after SIGSTOP | 5 s: met |
| Cold `lineal run`, 100,000 clicks | `latency` | `a2d5a08` | 1.40 s (1.23 to 1.67) | 3 s: met |
| The same job on a cluster | `latency` | `a2d5a08` | 0.30 s by the HTTP API; 0.69 s by the CLI | 0.5 s: the CLI **misses** it |
| A small query's p95 beside the main job | `latency` | `a2d5a08` | 3.5 to 3.8 times the idle p95 | 3: **missed** |
| TLS on every port, loaded machine | `security` | `aaca4bb` | 18% more CPU time, 14% more wall time | |
