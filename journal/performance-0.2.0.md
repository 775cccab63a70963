# Measurements up to release 0.2.0

The former performance page, with every run. "Star schemas" and "Windows and grouping sets" were measured after the release.
[Performance](../docs/performance.md) has the current figures.

Each section names its command, commit and hardware. [Benchmarking the main job](../docs/internals/benchmarks.md) describes its input and scripts.

## Main job

100 million clicks (seeds 5 and 6, three rounds each) on 16 pinned cores of a 32-vCPU AMD EPYC virtual machine with no other load. Lineal runs as 4 fresh
worker processes of 4 cores and 8 GiB, with default settings. The engines ran in turn, and every output matched the DuckDB
reference. Commit `a2d5a08`; the baseline is the commit in `benchmarks/BASELINE`.

```
benchmarks/run main_job --data simple --seed 5 --engines spark,comet,duckdb,BASELINE_CHECKOUT/bin/lineal,lineal
```

| Engine | Wall s | CPU s | Output GB | Median wall / Lineal's | Median CPU / Lineal's |
| --- | --- | --- | --- | --- | --- |
| Lineal | 10.2, 12.5, 12.9; 10.1, 13.3, 10.9 | 152, 183, 187; 150, 180, 162 | 2.64 | 1 | 1 |
| Spark 4.3.0 | 66.4, 58.8, 63.0; not recorded, 75.8, 60.8 | 947, 846, 894; not recorded, 1,080, 871 | 2.80 | 5.37 | 5.22 |
| Spark 4.1.4 with Comet 1.2.0 | 40.5, 37.7, 45.9; 51.4, 40.2, 37.3 | 545, 496, 608; 692, 539, 498 | 2.81 | 3.43 | 3.16 |
| DuckDB 1.5.1, one process (seed 5 only) | 16.6, 16.2, 21.2 | 204, 200, 269 | 3.22 | 1.32 | 1.11 |
| Lineal at the baseline (seed 5 only) | 13.9, 13.6, 18.1 | 209, 202, 270 | 2.64 | 1.10 | 1.14 |

The generated URLs follow one pattern, which the shuffle [stores as numbers](shuffle-strings.md#patterns). Most real URLs do not, and
take a slower encoding. The pattern saves at most about 10 CPU s. The host has other tenants, which varied the
times by up to a third. Nine runs of `bef28c1` without a peer (seed 7) took 9.1 to 12.3 s, with a median of 10.5 s and 154 CPU s.

| Target | Measured | Met |
| --- | --- | --- |
| 5 times as fast as Spark | 5.4 (by round: 6.5, 4.7, 4.9, 5.7, 5.6) | By the median |
| 3 times as fast as Comet | 3.4 (by round: 4.0, 3.0, 3.6, 5.1, 3.0, 3.4) | Yes |
| At most a fifth of Spark's CPU time | 19% (by round: 16, 22, 21, 17, 19) | By the median |
| Output at most 10% larger than the peers' | 6% smaller than Spark's | Yes |
| At most 70% of Spark's shuffled bytes | 6.59 GB, 51% of the 12.8 GB that Spark wrote in a separate run | Yes |
| At most 1.5 times slower with 512 MiB per core (`--memory-per-core 512`) | 9.8, 12.6, 11.3 s (seed 5): no slower | Yes |
| At most 1.5 times slower with 60,000 partitions (`--set shuffle.partitions=60000`) | 10.7, 13.8, 11.6 s (seed 5): by round 1.05, 1.10, 0.90 | Yes |
| Ten times the input in at most 11 times the time, with the same heap | 1 billion clicks in 226 s (one run) against 29.6, 25.2, 25.2 s: 9.0. Four machines of 4 cores with 8 GiB heaps, 9 MinIO machines, commit `2f2e780` | Yes |
| Data ten times the workers' memory | 3.75 GB of Parquet on one worker with 1 core and 340 MiB: 253 s, verified (one run on a loaded machine, commit `1ac50b5`) | Yes |

### Distance to the roofline

The floor is an estimate from measured rates: the profiled time in zstd and in file and socket calls, the copies
of decoded rows that a stage cannot avoid at 10.4 GB/s per core, and about 7 ns per click for hashing.

| Stage | Read / written GB | Wall s | CPU s of its tasks | Floor: zstd + I/O + copies + hashing | CPU / floor |
| --- | --- | --- | --- | --- | --- |
| Scan clicks | 3.5 / 2.9 | 3.2 | 37.4 | 8.0 + 2.2 + 2.7 + 0.7 = 13.6 | 2.8 |
| Deduplicate and salt | 3.2 / 3.0 | 2.7 | 30.8 | 0 + 2.8 + 2.7 + 0.7 = 6.2 | 5.0 |
| Scan orders (concurrent) | 0.25 / 0.21 | 5.6 | 2.0 | 0.5 + 0.2 + 0.1 + 0 = 0.8 | 2.5 |
| Join, partial top-1 | 2.2 / 0.32 | 1.3 | 10.5 | 0 + 1.1 + 0.4 + 0.4 = 1.9 | 5.5 |
| Last touch per order | 0.32 / 0.15 | 0.3 | 2.3 | 0 + 0.2 + 0.1 + 0.1 = 0.4 | 5.7 |
| Outer join and write | 3.1 / 2.6 | 3.2 | 36.4 | 12.0 + 3.8 + 2.6 + 0.9 = 19.3 | 1.9 |

The table is the median of three unchecked runs at commit `34dfc3b` (11.1, 10.7 and 13.9 s); the floor's rates were measured at `69b3511`. The tasks take 119 of that
run's 165 CPU s. The rest is JIT compilation, shuffle transfers, garbage collection and the coordinator. The largest costs above the floor are sorting
rows by partition and decoding them in the two large shuffles.

### Operators

Nanoseconds per input row on one core, with fingerprints and partitioning, for tasks of 65,536 rows. The machine
was fully loaded by other work, so the best and the mean of 15 iterations are given. Commit `b3fcb52`.

```
bin/run-class benchmarks org.openjdk.jmh.Main OperatorBenchmark
```

| Plan | Best | Mean |
| --- | --- | --- |
| `distinctWideRows` | 61 | 64 |
| `fingerprint` | 17 | 18 |
| `groupByDictionaries` | 4 | 4 |
| `groupByLong` | 5 | 7 |
| `groupBySmallInteger` | 13 | 14 |
| `groupByString` | 50 | 67 |
| `groupByUniqueLong` | 27 | 30 |
| `joinAndTopOne` | 38 | 46 |
| `joinFanOut` | 16 | 20 |
| `joinMostlyMissing` | 9 | 12 |
| `joinSmallInteger` | 5 | 7 |
| `rowNumberByString` | 109 | 140 |
| `runningSum` | 79 | 114 |
| `runningSumLargePartitions` | 86 | 114 |
| `slidingMax` | 113 | 137 |
| `sortLong` | 19 | 27 |
| `sortString` | 99 | 142 |
| `topTen` | 40 | 47 |

## Cluster size

One-core virtual machines with 4 GiB; coordinators have 4 cores. The store is MinIO on further one-core machines, about 0.3 per worker. Traffic
passes through tunnels that use the machines' cores, and processors differ by up to a factor of 2. The runs
use `benchmarks/cluster/node.sh`. Unless its row says otherwise, every output had one attempt tag, and the
counts and checksum that `AttributionReference` computes on one machine without the engine. The build of `6426c22` also logged the time of each fetch.

1,000 machines (782 to 784 workers, 214 stores, 2 coordinators), 2 billion clicks, 60,000 tasks in each of
the six stages. The job shuffles 135 GB and writes 52 GB. The ratio is to the fastest run of the same commit.

| Run | Commit | Wall s | CPU s | Ratio |
| --- | --- | --- | --- | --- |
| No fault, `checkpoint=never` | `6426c22` | 57.6 | 9,318 | 1 |
| No fault, default (copies the random stage to the store) | `6426c22` | 61.8 | 9,590 | 1.07 |
| The cluster's first job, `checkpoint=never` | `6426c22` | 108.9 | 20,024 | 1.89 |
| Two workers with failing network links, `checkpoint=never` | `6426c22` | 106.0 | 11,565 | 1.84 |
| One kill with `checkpoint=never`: a rollback of 60,000 tasks. Stragglers added 26 s | `6426c22` | 105.7 | 12,298 | 1.84 |
| Up to 15 workers and a store with failing links; 39 workers killed at once, the leader killed, 20 workers cut off; default. **Only the row count was checked** | `6426c22` | 411.9 | 17,981 | 7.15 |
| No fault, `checkpoint=never` | `2e57aba` | 66.5 | 9,319 | 1 |
| No fault, every stage copied to peers | `2e57aba` | 70.4 | 10,885 | 1.06 |
| 39 workers (5%) killed at once, default | `2e57aba` | 79.2 | 10,457 | 1.19 |
| Leader killed, then 20 workers cut off for 25 s; every stage copied to the store | `2e57aba` | 124.0 | 10,797 | 1.86 |
| A store machine lost with its input files | `2e57aba` | Failed with `INPUT_CHANGED` once the machine returned empty | | |

The link failures were not planned. A worker that reaches the leader but not all of its peers or stores costs more than a dead one:
its batch is duplicated only after 3 s plus four times the predicted duration, which was up to 45 s here.

The same faults on 175 workers, 45 stores and 2 coordinators, with 500 million clicks and 60,000 tasks per stage, commit `a2d5a08`. The faults began during the join, under default settings. No run rolled back.

| Run | Wall s | Ratio |
| --- | --- | --- |
| No fault, `checkpoint=never` | 41.3 | 1 |
| No fault, default; the cluster's first job in parentheses | (55.2) 43.2 | 1.05 |
| 9 workers (5%) killed at once | 46.2, 55.0, 49.9 | 1.12, 1.33, 1.21 |
| 9 workers lost at once, without connection resets | 52.7, 75.2 | 1.28, 1.82 |
| Leader killed, then 5 workers cut off | 61.0 | 1.48 |

Throughput per worker, without checkpoints, by the medians. A cluster's first job, in parentheses, includes most of the compilation and is not counted.

| Workers, data stores | Clicks per worker | Commit | Wall s | Throughput per worker | Target |
| --- | --- | --- | --- | --- | --- |
| 10, 3 | 2.5 million | `6426c22` | (21.2) 16.1, 15.0, 14.8, 15.4 | 100% | |
| 100, 30 | 2.5 million | `6426c22` | (35.5) 28.2, 26.8, 27.3, 24.5 | 56% | 80%: missed |
| 782, 213 | 2.56 million | `6426c22` | (108.9) 57.6, the one run without link failures | 27% | 60%: missed |
| 10, 3 | 10 million | `03852db` | 43.4, 41.6, 39.6 | 100% | |
| 100, 30 | 10 million | `03852db` | 70.5, 69.6, 70.5 | 59% | 80%: missed |

Each stage runs at the pace of its slowest store or shuffle source. With 782 workers, each also sends and serves about 8,600 shuffle requests per job, and
these saturate its core; see [the journal](cluster-scale.md). One job on 1 billion clicks, with the query that checks it, sent 42,000 requests to the stores, read 65 GB and wrote 26 GB.

### A slow store

20 one-core workers, 6 data stores, 100 million clicks, commit `d71f1db`. Latency is 30 to 50 ms on all that a store sends. A throttling store serves
3 requests at once (`STORE_CONCURRENCY=3`) and refuses the others. Requests and bytes are per job, with the query that checks it.

| Store | Checkpoints | Wall s | Requests | GB read / written |
| --- | --- | --- | --- | --- |
| Plain | `never` | (33.6) 24.8, 25.8 | | |
| Latency and throttling | `never` | (44.2) 30.7, 29.4 | 7,900 | 6.5 / 2.6 |
| Latency and throttling | `always` | 47.3 | 11,000 | 6.6 / 9.3 |
| Plain, one worker killed every 12 s | Default | 36.5, 35.9, 39.4 | | |
| The same | `checkpoint.target=store` | 33.0, 39.7, 40.0 | | |

In the four throttled jobs the stores answered 8,182 requests with a 4xx status, which includes lookups of absent objects.

## Preemption

20 one-core workers, 100 million clicks, commit `8cd5e4b`, one run each, in real time. The job is the main job with
96 µs of added work per click in four stages (`benchmarks/cluster/write-long-job.sh`). That makes it CPU-bound, so
checkpoints cost less than in the plain job. The failure-free run used `checkpoint=auto`, which copied stages; its CPU time
alone needs 1,887 s, which bounds the ratio to any faster configuration. All three outputs matched the reference.

| Schedule | Kills | Wall s | Over failure-free | Over the CPU bound | Target |
| --- | --- | --- | --- | --- | --- |
| No fault | 0 | 2,080 | 1 | 1.10 | |
| One worker (5%) every 10 minutes, replaced after 60 s | 3 | 2,104 | 1.01 | 1.11 | 1.3: met |
| The same, not replaced | 4 | 2,276 | 1.09 | 1.21 | 1.3: met |

### Silent losses

SIGKILL resets a worker's connections, but a preempted machine just stops answering. Here each lost machine is partitioned from all others before its processes end.
The plain main job ran on 24 one-core workers and 7 data stores, with 500 million clicks, commit `a2d5a08`. One worker was lost every 14.5 s, which is 5% per sixth of the
fastest failure-free time, and returned with an empty disk at the next loss. In the first 95 s of the first run the interval was 17 s. Every output matched the reference, and no run rolled back.

| Schedule | Losses | Wall s | Over the fastest |
| --- | --- | --- | --- |
| No fault, `checkpoint=never` | 0 | 118.1, 103.0 | 1.15, 1 |
| No fault, default; the cluster's first job in parentheses | 0 | (121.5) 105.0 | 1.02 |
| Silent losses, default | 14, 11, 12 | 216.1, 153.7, 174.8 | 2.10, 1.49, 1.70 |

These runs keep P5's 2.5x and **miss the target of 1.3x**, at 35 times the promised loss rate. The slowest began on a cluster that had seen no loss, and copied deterministic stages only after 151 s.

## Preemption on a compressed schedule

The main job on 100 million clicks with default settings, on one idle 32-core AMD EPYC VM, commit `bef28c1`. Workers have one
core and 2 GiB. A round lasts a sixth of the fastest failure-free time, about 1.3 s; each round kills 5% of the workers with SIGKILL, and they
restart with an empty disk after a tenth of a round. Each cluster ran three series of four jobs. Every output was verified, and no run rolled back.

| Cluster | Failure-free s, by series | With kills, s | Median of 12 | Worst |
| --- | --- | --- | --- | --- |
| 20 workers on 20 cores, one kill at a time | 8.90<br>7.32<br>7.85 | 10.6, 11.0, 10.6, 10.5<br>11.3, 10.8, 11.4, 10.5<br>10.9, 10.9, 11.1, 11.0 | 1.39x | 1.55x |
| 40 workers on 32 cores, two kills at once | 7.93<br>7.99<br>8.12 | 10.9, 12.7, 11.9, 11.8<br>11.2, 15.0, 11.0, 11.3<br>11.6, 12.1, 12.2, 12.9 | 1.49x | 1.88x |

Both keep P5's 2.5x and **miss the target of 1.3x**. Most of the loss is in the replacement JVMs, which
start and compile on the cores of the surviving workers: compilation rises from about 6 to 20-29 CPU s with 20 workers, and from about 13 to 35-61 s with 40.
That cost is per kill, and this schedule kills 450 times as often as the real one. JVM starts and copies together add about 30 and 60 CPU s.
A series on 250 million clicks with 40 workers (commit `4f7decd`, three runs) was worse, at 1.74x, with idle cores; its cause was not established.

```sh
benchmarks/run preemption --seed 12 --cores 20 --workers 20 --runs 4 --failure-free-runs 2
benchmarks/run preemption --seed 12 --cores 32 --workers 40 --patterns at-once --runs 4 --failure-free-runs 2
```

## 30 TB on 400 workers (simulated)

400 workers of 16 cores, 60,000 tasks per stage, 50,000 store requests per second; commit 4f7decd. Stage costs are scaled from one
real run on 100 million clicks. Against seven real measurements on small workers, the model's slowdowns
[were off by -20% to +16%](../docs/internals/simulator.md#error-against-real-runs), which is more than the margins below.
Each cell is the median and the worst of three seeds. A miss is a failure or more than 3x. The target is 1.3x.

Links of 240 MB/s and a store of 200 GB/s: 1,337 s without faults or checkpoints.

| Policy | No faults | 5% at once per 10 min | 5% spread over 10 min | 3% per hour |
| --- | --- | --- | --- | --- |
| No checkpoints | 1.00 | miss | miss | miss |
| `auto` (default) | 1.21 | 1.24 / 1.24 | 1.25 / 1.26 | 1.23 / 1.23 |
| `auto`, `checkpoint.target=store` | 1.21 | 1.23 / 1.24 | 1.26 / 1.30 | 1.22 / 1.23 |
| All stages, in the store | 1.21 | 1.23 / 1.24 | 1.26 / 1.30 | 1.22 / 1.27 |
| All stages, on peers | 1.78 | 2.19 / 2.26 | 2.99 / miss | 2.11 / 2.14 |
| Random stage only, in the store | 1.18 | 1.23 / 1.23 | miss | 1.25 / 1.27 |
| `auto`, direct reads only | 1.21 | miss | miss | 1.22 / 1.23 |
| `auto`, 1 MiB slices | 1.34 | 1.38 / 1.39 | 1.51 / 2.07 | 1.39 / 1.39 |
| `auto`, 1 KiB slices | 1.21 | 1.22 / 1.23 | 1.23 / 1.23 | 1.21 / 1.21 |

Links of 1.25 GB/s and a store of 400 GB/s: 305 s without faults or checkpoints. Over eight seeds, `auto` with spread kills has a median
of 1.28 and a worst of 1.31.

| Policy | No faults | 5% at once per 10 min | 5% spread over 10 min | 3% per hour |
| --- | --- | --- | --- | --- |
| No checkpoints | 1.00 | 1.15 / 1.54 | miss | 1.52 / 1.74 |
| `auto` (default) | 1.13 | 1.16 / 1.17 | 1.28 / 1.29 | 1.16 / 1.18 |
| `auto`, `checkpoint.target=store` | 1.13 | 1.16 / 1.18 | 1.42 / 1.44 | 1.16 / 1.17 |
| All stages, in the store | 1.33 | 1.36 / 1.36 | 1.39 / 1.41 | 1.34 / 1.35 |
| All stages, on peers | 1.56 | 1.63 / 1.72 | 2.10 / 2.13 | 1.61 / 1.75 |
| Random stage only, in the store | 1.13 | 1.16 / 1.18 | 1.54 / 1.56 | 1.16 / 1.17 |
| `auto`, direct reads only | 1.13 | miss | miss | 1.19 / 1.20 |
| `auto`, 1 MiB slices | 1.58 | 1.59 / 1.72 | 1.83 / 1.88 | 1.64 / 1.65 |
| `auto`, 1 KiB slices | 1.11 | 1.13 / 1.17 | 1.26 / 1.27 | 1.12 / 1.13 |

Links of 1.25 GB/s and a slow store of 60 GB/s: 959 s without faults or checkpoints. Here spread kills miss the target. The other policies were not run.

| Policy | No faults | 5% at once per 10 min | 5% spread over 10 min | 3% per hour |
| --- | --- | --- | --- | --- |
| No checkpoints | 1.00 | 1.28 / 1.39 | miss | miss |
| `auto` (default) | 1.17 | 1.23 / 1.42 | 1.34 / 1.42 | 1.20 / 1.20 |
| `auto`, `checkpoint.target=store` | 1.87 | 1.97 / 1.98 | 1.99 / 2.06 | 1.90 / 1.90 |
| All stages, in the store | 1.87 | 1.97 / 1.98 | 2.06 / 2.07 | 1.90 / 1.90 |

```sh
bin/run-class simulator io.lineal.simulator.SimulatorMain preemption 240e6 200e9 50e3 3
bin/run-class simulator io.lineal.simulator.SimulatorMain preemption 1.25e9 400e9 50e3 3
bin/run-class simulator io.lineal.simulator.SimulatorMain preemption 1.25e9 60e9 50e3 3
```

## Leader

The scheduler alone, without network, encoding or log I/O, for 6 x 60,000 tasks on 1,000 simulated workers with
`checkpoint=always`. Three runs in one JVM, the first uncompiled, on a 32-core AMD EPYC VM, commit b3fcb52:

| Batches | Task completions per second (target 100,000) | Heap (target 1 GiB) |
| --- | --- | --- |
| Default sizes: 9,811 | 512,000; 3,017,000; 4,246,000 | 33 to 43 MiB |
| Forced to one task each: 360,000 | 78,000; 98,000; 112,000 | 603 MiB |

Command: `bin/run-class simulator io.lineal.simulator.SimulatorMain leader`.

## Simulated schedules

`SimulatorMain schedules 0 1000000 12` at commit a2d5a08: all 1,000,000 pass. Of them, 255,601 had a rollback, 58,515 a stale
report, 331,680 a failover during a job, 241,480 two leaders at once, 45,681 a fingerprint mismatch and 118,319 a copy on a peer.
`SimulatorMain protections 20000 12` at the same commit:

| Removed protection | Failing schedules of 20,000 | Visible to users |
| --- | --- | --- |
| `ROLLBACK` | 4,957 | 2,490 |
| `TRANSITIVE_ROLLBACK` | 1,150 | 914 |
| `STALE_ATTEMPT_CHECK` | 326 | 2 |
| `EXECUTION_IDS` | 101 | 101 |
| `FINGERPRINT_CHECK` | 308 | 308 |
| `WRITE_AHEAD` | 20,000 | 595 |
| `PUBLISHED_CONSUMER_CHECK` | 240 | 227 |
| `INTENT_RESOLUTION` | 254 | 232 |
| `REPEATED_CLEANUP` | 1,228 | 1,228 |
| `FENCING` | 896 | 887 |
| `COMMIT_READ_BACK` | 1,323 | 1,323 |

## TPC-H

At scale factor 10, Lineal is **5.9 times** as fast as Spark 4.3.0 by the geometric mean of the medians (0.74 s against 4.32 s; target 2.5). The smallest ratio is 2.9, on query 10 (target: none slower).

```
benchmarks/run queries tpch --runs 3
```

Commit `312b23b`, 16 pinned cores of a 32-core AMD EPYC VM, 4 workers or executors of 4 cores, default settings. The other 16 cores ran the pipeline benchmark at the same time. Each run starts new processes and runs the 22 queries once, so query 1 includes JIT warm-up for both engines. Each query writes a table, and every result matched DuckDB's. Times are wall seconds from submit to commit; these are not audited TPC results.

| Query | Lineal | Spark | Ratio of medians |
| --- | --- | --- | --- |
| 1 | 2.12, 1.49, 1.73 | 13.97, 16.08, 15.08 | 8.7 |
| 2 | 0.76, 0.95, 0.95 | 5.28, 5.78, 4.77 | 5.6 |
| 3 | 1.21, 1.18, 1.06 | 4.74, 5.25, 4.15 | 4.0 |
| 4 | 0.72, 0.64, 0.57 | 3.47, 4.00, 3.45 | 5.4 |
| 5 | 1.04, 1.02, 0.96 | 6.50, 7.57, 5.99 | 6.4 |
| 6 | 0.36, 0.35, 0.39 | 1.30, 1.24, 1.00 | 3.4 |
| 7 | 0.93, 1.23, 1.11 | 5.29, 6.06, 4.81 | 4.8 |
| 8 | 1.00, 0.83, 0.77 | 4.11, 4.78, 4.02 | 5.0 |
| 9 | 1.41, 1.43, 1.28 | 6.31, 7.51, 5.83 | 4.5 |
| 10 | 1.46, 1.46, 1.27 | 4.28, 5.26, 4.03 | 2.9 |
| 11 | 0.32, 0.30, 0.63 | 2.52, 3.08, 2.36 | 7.8 |
| 12 | 0.53, 0.58, 0.73 | 3.13, 3.71, 2.97 | 5.4 |
| 13 | 0.60, 0.57, 0.63 | 3.77, 5.08, 3.76 | 6.3 |
| 14 | 0.44, 0.43, 0.45 | 3.08, 3.29, 2.64 | 7.0 |
| 15 | 0.49, 0.48, 0.51 | 3.68, 4.01, 2.90 | 7.4 |
| 16 | 0.42, 0.45, 0.46 | 4.16, 3.79, 3.46 | 8.5 |
| 17 | 0.57, 0.54, 0.61 | 10.80, 8.78, 7.18 | 15.4 |
| 18 | 1.39, 1.16, 1.20 | 10.25, 10.89, 8.96 | 8.5 |
| 19 | 0.57, 0.49, 0.58 | 2.59, 2.30, 2.28 | 4.0 |
| 20 | 0.65, 0.60, 0.75 | 2.83, 2.87, 2.58 | 4.3 |
| 21 | 1.12, 1.03, 1.21 | 8.90, 9.95, 9.52 | 8.5 |
| 22 | 0.46, 0.43, 0.51 | 2.20, 2.41, 2.00 | 4.8 |

With `--engines lineal --runs 1 --cores 12 --kill-interval 4`, 27 workers were killed during the 22 queries, and every result still matched.

## Pipelines

The five queries in `benchmarks/pipelines/` run on the main job's data. The target is 2.5 times Spark's speed, and every result matched DuckDB's.

```
benchmarks/run queries pipelines --runs 1
benchmarks/run queries pipelines --clicks 10000000 --cores 8 --runs 3
```

100 million clicks, commit `312b23b`, the other 16 cores of the TPC-H machine. This is a single run.

| Pipeline | Lineal s | Spark s | Ratio |
| --- | --- | --- | --- |
| Compressed text (a fifth of the clicks; runs first, so with a cold JIT) | 4.38 | 12.47 | 2.8 |
| Distinct counts | 7.65 | 92.68 | 12.1 |
| Long string keys | 7.61 | 33.79 | 4.4 |
| Sampling | 2.56 | 19.13 | 7.5 |
| Sessions (windows) | 5.59 | 24.49 | 4.4 |
| Geometric mean | 5.16 | 28.35 | 5.5 |

10 million clicks, commit `95ed212`, 8 cores of a VM of the same type that was heavily loaded by other work, with the engines alternating. Only the ratios are meaningful.

| Pipeline | Lineal s | Spark s | Ratio of medians |
| --- | --- | --- | --- |
| Compressed text | 2.41, 2.20, 2.14 | 11.90, 8.42, 8.40 | 3.8 |
| Distinct counts | 2.68, 2.61, 3.46 | 18.72, 13.34, 12.83 | 5.0 |
| Long string keys | 2.20, 2.50, 1.86 | 13.29, 9.82, 9.73 | 4.5 |
| Sampling | 1.30, 1.10, 1.08 | 9.85, 7.49, 6.36 | 6.8 |
| Sessions (windows) | 1.94, 1.69, 1.75 | 10.18, 9.45, 8.84 | 5.4 |
| Geometric mean | 1.91 | 9.52 | 5.0 |

## Star schemas

The queries in `benchmarks/star/` join fact tables with filtered dimensions, or repeat a subquery. The target is at most 1.5 times DuckDB's time.

```
benchmarks/run queries star --engines lineal,duckdb --scale-factor 5 --clicks 26000000 --cores 4
```

Commit `ee4c4f5`, TPC-H at scale factor 5 and 26 million realistic clicks, 4 pinned cores of a heavily loaded 32-core AMD EPYC VM, one worker, DuckDB 1.5.1.
The engines alternated. Unlike the command above, the measurement ran each query four times on one cluster and omits the first run, so the JIT compiler was warm.
Lineal's times include planning and an Iceberg commit, and its results matched DuckDB's.

| Query | Lineal s | DuckDB s | Ratio of medians | Lineal CPU s | DuckDB CPU s |
| --- | --- | --- | --- | --- | --- |
| `click_shares` | 1.88, 1.53, 1.49 | 1.14, 1.40, 1.01 | 1.34 | 4.5 | 3.3 |
| `clicks_by_day` | 1.54, 1.18, 1.32 | 3.58, 3.15, 3.05 | 0.42 | 4.0 | 11.9 |
| `clicks_of_buyers` | 1.78, 1.97, 1.86 | 1.24, 1.09, 1.26 | 1.50 | 5.4 | 3.6 |
| `date_dimension` | 0.39, 0.28, 0.25 | 0.08, 0.06, 0.06 | 4.67 | 0.4 | 0.1 |
| `four_dimensions` | 0.47, 0.44, 0.53 | 0.19, 0.19, 0.19 | 2.47 | 1.1 | 0.6 |
| `large_dimension` | 2.14, 2.06, 2.76 | 1.33, 1.25, 1.46 | 1.61 | 5.9 | 4.7 |
| `latest_partition` | 0.58, 0.40, 0.41 | 0.11, 0.07, 0.07 | 5.86 | 0.6 | 0.1 |
| `many_joins` | 2.65, 2.31, 2.75 | 2.17, 1.67, 1.79 | 1.48 | 6.1 | 5.8 |
| `partition_subquery` | 0.39, 0.31, 0.37 | 0.10, 0.08, 0.08 | 4.62 | 0.4 | 0.2 |
| `repeated_joins` | 0.80, 0.82, 0.82 | 2.30, 2.33, 2.66 | 0.35 | 1.9 | 8.5 |
| `repeated_subquery` | 1.22, 1.18, 1.24 | 1.41, 1.45, 1.58 | 0.84 | 3.1 | 4.8 |
| `scalar_buckets` | 1.36, 1.53, 1.54 | 1.46, 1.80, 1.90 | 0.85 | 3.4 | 4.1 |
| `two_facts` | 0.45, 0.56, 0.42 | 2.31, 2.96, 2.74 | 0.16 | 0.5 | 6.2 |
| `year_over_year` | 0.65, 0.63, 0.59 | 0.81, 0.75, 0.52 | 0.84 | 1.1 | 1.3 |

Queries that DuckDB answers within 0.2 s miss the target by the most. A job has a fixed cost of about 0.15 s, and the rows that remain after pruning often fall into one or two batches.

## Windows and grouping sets

```
benchmarks/run queries realistic --clicks 4200000 --cores 8 --engines lineal,duckdb
```

The queries of that suite on 4.2 million realistic clicks, commit `8ee46bcf`, 8 cores of a heavily loaded VM, alternating with DuckDB 1.5.1.
The command starts a new cluster for each run. These figures are four runs on one worker: the first, which includes the JIT, and the median and range of the others.

| Query | First run s | Later runs s | CPU s | DuckDB s | DuckDB CPU s |
| --- | --- | --- | --- | --- | --- |
| `RANK` in two partitions | 1.48 | 0.98 (0.78 to 1.02) | 4.6 | 0.68 (0.57 to 0.70) | 3.5 |
| `ROLLUP` with three distinct counts | 4.53 | 2.68 (2.38 to 3.23) | 11.9 | 2.68 (2.65 to 3.06) | 15.7 |
| `CUBE` | 2.03 | 0.65 (0.61 to 0.76) | 3.2 | 0.83 (0.65 to 0.89) | 3.8 |
| `regexp_extract` on non-ASCII text | 1.62 | 1.98 (0.60 to 4.28) | 5.9 | 0.54 (0.52 to 0.57) | 3.9 |

`regexp_extract` is slow and uneven in a worker's first runs. Six more runs took 9.75, 7.84, 0.73, 1.80, 0.72 and 0.82 s, and DuckDB 0.58 to 0.64 s.

## Failover

Commit `aaca4bb`, on 16 cores of a shared 32-core VM that other work kept at a load average of 22 to 46, with 4 workers of 4 cores and a `file://` store. Wall times are therefore pessimistic and noisy. Every output was checked against DuckDB.

`benchmarks/run failover --clicks 10000000`: seconds from the signal to the leader until the standby has logged a completed task. No run recomputed a task or rolled back. Target: a median under 5 s. Met.

| Signal | Runs | Median |
| --- | --- | --- |
| SIGKILL | 1.54, 1.41, 1.45, 1.49, 1.89 | 1.49 |
| SIGSTOP | 2.03, 2.25, 2.18, 1.91, 2.14 | 2.14 |

## Small jobs

`benchmarks/run latency`: the main job on 100,000 clicks, in seconds as the client sees them. Three series on an idle 32-vCPU AMD EPYC VM, with 16 cores
unless stated, commit `a2d5a08`.

| Case | Runs | Median | Range | Target |
| --- | --- | --- | --- | --- |
| Cold `lineal run` | 15 | 1.40 | 1.23 to 1.67 | Under 3: met |
| The same, 4 cores | 15 | 1.45 | 1.39 to 1.78 | Met |
| The same, 2 cores | 15 | 1.83 | 1.73 to 2.05 | Met |
| The first ten jobs after `cluster start`, HTTP API | 30 | 0.30 | 0.24 to 0.40 | Under 0.5: met |
| The next five, `lineal run --coordinator` | 15 | 0.69 | 0.56 to 0.84 | Missed, if the client JVM's start counts |

On a loaded machine, cold runs on 2 or 4 cores can [exceed the target](cold-start.md#on-a-loaded-machine).

A two-stage aggregation of 100,000 rows, from submit to its last row, on the idle cluster (100 queries) and beside the main job on 100 million clicks
(41 to 45 queries). Target: p95 within 3x of idle. **Missed**, at 3.5x to 3.8x; the median is 2.0x to 2.2x, since the query shares each core with a batch of the
main job. The slowest queries wait for cores, log writes and collection pauses; see [the journal](cold-start.md#where-the-tail-comes-from).

| Series | Idle p50, p95 (ms) | Beside the main job p50, p95, maximum (ms) | Main job (s) |
| --- | --- | --- | --- |
| 1 | 63, 73 | 123, 252, 1,827 | 12.2 |
| 2 | 49, 61 | 109, 215, 363 | 9.0 |
| 3 | 59, 69 | 125, 262, 345 | 10.5 |

## Authentication and TLS

`benchmarks/run security`: the main job on 100 million clicks, on a new cluster for each run, alternately. Commit `aaca4bb`, under the conditions of [Failover](#failover). TLS adds 18% to the CPU time and about 14% to the wall time.

| Configuration | Wall seconds | CPU seconds |
| --- | --- | --- |
| Secrets | 12.2, 13.9, 14.2 | 179, 200, 208 |
| Secrets and TLS on every port | 15.8, 15.8, 16.0 | 235, 231, 239 |

## Shuffle

Bytes that the main job writes to the shuffle: 100 million clicks, 4 workers of 4 cores, commit `fe0eb50`, from `--report`.

| Stage output | MiB |
| --- | --- |
| Valid clicks | 2,810 |
| Salted clicks | 2,822 |
| Orders | 198 |
| Join | 304 |
| Last touches | 144 |
| Total | 6,278 (6.6 GB) |

`bin/run-class benchmarks org.openjdk.jmh.Main ShuffleBenchmark` times the kernels; [the journal](shuffle-memory-traffic.md) has
its results for each change.

## File formats

Thread CPU seconds on one core of a 32-core AMD EPYC VM that ran other work at a load of 25 to 48,
commit 3343029. Times vary by up to 30% with that load. [The journal](parquet-codec.md) has the method.

| Operation | Lineal | trino-parquet 483 | Target |
| --- | --- | --- | --- |
| Read 9 columns of 100 million clicks | 15.1, 14.0, 13.7 | 15.8, 14.6, 15.2 | 10 |
| Encode 95.1 million output rows (7.3 million, scaled; warm; without the PUT) | 27.6, 25.7, 25.2 | 93, 106, 96 (an earlier run) | 25 |
| Output size, GB | 2.62 | 2.77 | 3.0 |

At a load of about 20 the best read took 9.95 s and the best encoding pass 17.4 s. zstd decompression alone takes 5.0 s of the read.

| 2 million clicks, all columns | Text, MB | CPU seconds |
| --- | --- | --- |
| CSV | 404 | 1.00, 1.03, 0.99 |
| CSV, gzip | 404 | 1.87, 1.67, 1.68 |
| CSV, zstd | 404 | 1.91, 1.72, 1.54 |
| JSON Lines | 670 | 1.14, 1.10, 1.08 |

These runs used a temporary driver that is not in the repository. The same code paths, on generated rows:
`bin/run-class benchmarks org.openjdk.jmh.Main FormatBenchmark`.
