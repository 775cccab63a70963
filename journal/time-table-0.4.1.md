# Where the main job's time goes, from 0.4.0 to 0.4.1

## Release 0.4.0 on 400 workers

Commit `360b15c9`; 400 workers and 98 MinIO stores of one core, and two coordinators of four; 700 million realistic clicks, and 60,000 tasks per stage. The VMs' traffic passes through tunnels on their own cores.
A model tester measured 45.2, 44.4 and 45.0 s after a first job of 65.5 s, and verified each output.

**The limit is 22 s, so the job took 2.05 times the limit.** The limit is the sum of three times of the median worker: plain GETs of the input (7.6 s), plain PUTs of the output's size (12.7 s), and the tasks of the middle stages (1.7 s).
It assumes a free exchange and an even load.

The table is the run of 45.0 s. Times count from the submit, and a worker has finished a stage once its last batch of it is accepted. Percentages are of the workers' cores until 90% have finished; no time was spent waiting for disks.

| Stage | Start s | Half | 90% | Last | Engine % | Transfer % | Steal % | Idle in a batch % | Idle without one % | Stores busy % | Batch s: median; p99 | The last tenth against the median worker |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1, sample | 0.4 | 0.7 | 1.1 | 2.1 | 22 | 16 | 7 | 32 | 23 | 53 | | A wait of 0.8 s against 0.2 |
| 3, scan | 2.2 | 8.2 | 10.2 | 11.1 | 26 | 31 | 13 | 2 | 27 | 55 | 0.7; 4.1 | Unexplained |
| 8, deduplication | 10.6 | 14.2 | 15.2 | 15.8 | 39 | 35 | 14 | 0 | 12 | 52 | 0.9; 2.6 | Unexplained |
| 10, draw | 15.8 | 17.1 | 17.6 | 18.9 | 30 | 30 | 10 | 0 | 31 | 70 | 0.6; 1.4 | 1.07 times the CPU time per row |
| 11, join | 18.9 | 19.7 | 20.3 | 21.1 | 32 | 34 | 12 | 0 | 22 | 53 | 0.6; 1.5 | 1.75 times the rows |
| 12, last touch | 21.1 | 21.5 | 21.8 | 22.2 | 26 | 35 | 9 | 0 | 29 | 62 | 0.3; 0.9 | 1.19 times the CPU time per row |
| 13, credits | 22.2 | 22.9 | 23.3 | 24.3 | 30 | 29 | 10 | 0 | 31 | 53 | 0.5; 1.0 | 3 times the rows |
| 14, lookup and write | 24.3 | 39.5 | 40.9 | 44.4 | 30 | 27 | 11 | 20 | 12 | 80 | 3.1; 12.1 | Unexplained |

"Engine" is the user time of the worker's process, and "transfer" all other busy time. The processes used 5,522 CPU s, and their tasks 2,422.

## Questions for 100 workers

One machine has neither tunnels nor one core per process, so it cannot answer these:

1. What uses the 3,100 CPU s outside the tasks? A tenth of the workers run a profiler.
2. Whom does an idle worker wait for, and why are the last workers of stages 3, 8 and 14 last? Each worker logs its batches, and a trial build also its requests and commands.
3. How evenly are the stores loaded?
4. What does each group of changes gain there?

## Question for 400 workers

On 100 workers an idle core seldom lacked a batch, against 27% of the scan's time on 400, and the middle stages took 3.2 s against 8.5. What grows with the number of workers: the leader, the requests or the slowest machine? One traced series, with a profile of the leader.

A second series follows the first group of changes. On 100 workers the stores now limit the job; which stage is furthest from that on 400, and do rarer steals or relays for the wide shuffle help there?

## Questions for 20 and 100 workers

1. Does the gain hold when a worker's input and shuffle exceed its page cache, also on a disk of 125 MiB/s? This machine has too much memory for that.
2. Does a loss cost more than in 0.4.0, now that the deduplication's output has no prefetched copy? A hundred workers are the fewest that use relays and lose several machines at once.

## Questions for the last series on 400 workers

How does the reviewed build compare with 0.4.0 and with plain transfers, on the same machines and a new seed? Do the keepalives of idle shuffle connections gain anything? They matter only above 256 of these machines.

## What the first traces showed

The build before any change took 45.2 s on 400 workers again, and 22.8 s on 100. Each series had other VMs, whose steal time varied from 1.4 to 4.7 s per worker and job, so only runs of one series compare.

| Question | Answer |
| --- | --- |
| CPU time outside the tasks | Of a worker's samples, virtual threads (shuffle and S3 requests) had 31%, the compilers 7%, collection 5% and the lookup's prefetch 5% |
| The tunnel's CPU time, by regression | 4 ms per MB, 0.7 ms per shuffle request, and 9% of the core without traffic |
| Why the scan waited | For GETs, 4.3 s per worker, while the median store was 58% busy. A file has one server |
| Why the deduplication ended late | One VM with 60% steal time was the last source of 91 readers, for up to 3 s |
| Why stages 11 and 13 had 2 and 3 times the rows on some workers | A bug: one hot partition left many workers without a range |
| Why the last stage ended late | Files of up to 96 MB queued on single servers, and stolen tasks read their input again |
| The stores' load | 536 to 1,524 MB of PUTs per store |

## Changes

The entries have each change's own gain: [exchange](exchange-overhead.md), [pages and operators](shuffle-pages.md), [the shuffle's memory](shuffle-memory.md), [clustering](wide-clustering.md), [prefetch](lookup-prefetch.md),
[refutation](distinct-speculation.md), [exception rows](aligned-exceptions.md), [owners](skewed-owners.md), [uploads](upload-schedule.md), [S3 requests](s3-store.md) and [compilation](jit-compilation.md#code-that-runs-once-per-request). These were switched per job, on the same processes:

| Change | Workers | With | Without | Verdict |
| --- | --- | --- | --- | --- |
| Fewer steals while batches wait for the store | 400; one pair | 26.1 s; 9 MB of GETs per worker in the last stage | 28.2 s; 25 MB | Kept |
| More queued batches beside uploads | 100; three pairs | Last stage 8.1, 7.6, 7.3 s | 8.0, 8.1, 7.8 s | Kept; about 0.3 s, near the noise |
| A shuffle's ranges follow the speed without store waits | The same runs | Deduplication's median worker to its end: 0.6, 0.5, 0.4 s | 1.0, 0.7, 0.4 s | Kept; near the noise. CPU time per row predicted that stage with a correlation of 0.6, the last stage's wall time with 0.3 to 0.4 |
| The lookup's prefetch beside batches, against `idle` | 100; three pairs | 19.9, 18.9, 17.9 s | 19.2, 18.9, 18.8 s | No gain in time there: both keep the stores busy |
| Relays for the wide shuffle | 400; one pair | 27.9 s | 26.1 s | Stays off |
| Keepalives on idle shuffle connections | 400; jobs 2 and 3 of new processes | 26.5, 27.5 s | 27.7, 26.0 s | Removed |

**Uploads during the middle stages were not built.** The rows that are no exceptions could be written once the draw is sealed, 2.5 s earlier. The exceptions would then need a second output of that stage and a further
stage with its own ramp and tail, which we estimate at 1.6 s. On 100 workers the stores have no idle time to fill.

## The last series on 400 workers

Seed 8317, whose summary is `662442749,26070249,234399378710,88912189533313006,1`. Release 0.4.0 wrote the input, and every output was verified. The builds ran in this order, each in new processes, under one coordinator of four cores.
Only the first row had an expiry between its jobs, and its processes had generated the input.

| Build | First job, s | Later jobs, s | With `shuffle.prefetch=disk`, last | CPU s of jobs 2 and 3 |
| --- | --- | --- | --- | --- |
| 0.4.0 | 55.3 | 38.8, 36.3 | 40.7 | 5,123, 4,458 |
| `3386066c` | 46.5 | 26.5, 27.5, 26.5 | 24.1 | 3,528, 3,184 |
| The same without keepalives, which is the final code | 45.1 | 27.7, 26.0 | | 3,565, 3,224 |
| 0.4.0 | 49.8 | 36.0 | | 5,061 |

**The limit on these machines is about 11.6 s, so the job takes 2.3 times the limit.** Plain PUTs of the output's 63 GB took the median worker 6.1 s, and the tasks of stages 8 to 13 take 0.9 s.
The plain GETs gave no result, because their listings outlasted the start time. We use 4.6 s, from 100 workers with the same share of a store; scaling the first table's 7.6 s by the PUTs gives the same.
By that method 0.4.0 has a limit of 13.4 s here, and takes 2.7 times as long. Faster machines and a smaller output both lower the limit, and leave the barriers as they are.

This is the run of 26.0 s, from `print_time_table.py`. The sample's size and the scan's stage id have changed since the first table.

| Stage | Start s | Half | 90% | Last | End | Engine % | Transfer % | Disk % | Steal % | Idle %: peer | Idle %: store read | Idle %: upload | Idle %: no batch | Stores busy %: p10; median; p90 | Batch s: median; p99 | Last tenth over the median: rows; CPU per row. Its waits, s: peer; store read; output |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2, sample | 0.4 | 0.6 | 0.8 | 1.1 | 1.1 | 14 | 16 | 0 | 5 | 1 | 36 | 1 | 26 | 20; 33; 55 | 0.2; 0.5 | 1.00; 1.11; 0.0 / 0.0; 0.4 / 0.1; 0.0 / 0.0 |
| 4, scan | 1.3 | 4.6 | 5.4 | 7.5 | 7.5 | 28 | 32 | 0 | 10 | 0 | 20 | 3 | 7 | 54; 70; 87 | 0.4; 3.0 | 1.21; 0.86; 0.0 / 0.0; 2.8 / 2.0; 0.1 / 0.1 |
| 8, deduplication | 7.5 | 9.7 | 10.4 | 12.0 | 12.1 | 29 | 36 | 0 | 11 | 11 | 0 | 2 | 11 | 82; 96; 99 | 0.7; 2.2 | 1.03; 1.15; 0.9 / 0.7; 0.0 / 0.0; 0.1 / 0.1 |
| 10, draw | 12.1 | 12.2 | 12.3 | 12.5 | 13.3 | 19 | 28 | 1 | 6 | 1 | 0 | 17 | 28 | 43; 60; 82 | 0.2; 0.3 | 1.09; 1.14; 0.0 / 0.0; 0.0 / 0.0; 0.1 / 0.1 |
| 11, join | 13.3 | 13.6 | 13.8 | 14.1 | 14.2 | 26 | 24 | 0 | 6 | 12 | 0 | 3 | 29 | 16; 26; 74 | 0.3; 0.5 | 1.09; 1.06; 0.1 / 0.1; 0.0 / 0.0; 0.0 / 0.0 |
| 12, last touch | 14.2 | 14.4 | 14.5 | 14.6 | 14.7 | 17 | 25 | 0 | 6 | 18 | 0 | 3 | 31 | 20; 35; 80 | 0.1; 0.3 | 1.00; 1.59; 0.1 / 0.1; 0.0 / 0.0; 0.0 / 0.0 |
| 13, credits | 14.7 | 15.2 | 15.4 | 15.7 | 15.8 | 24 | 25 | 0 | 7 | 12 | 0 | 4 | 28 | 17; 26; 51 | 0.3; 0.5 | 1.26; 1.14; 0.2 / 0.1; 0.0 / 0.0; 0.1 / 0.0 |
| 14, lookup and write | 15.8 | 23.2 | 23.7 | 25.2 | 25.2 | 41 | 20 | 0 | 8 | 1 | 2 | 22 | 6 | 84; 88; 91 | 3.2; 6.4 | 1.07; 1.01; 0.1 / 0.1; 0.0 / 0.0; 2.9 / 2.8 |

Per GB of input, the processes used 33 CPU s against 46, the stores sent 1.08 GB against 1.12 and received 0.79 against 1.02, and the workers sent 1.34 GB against 1.70.

## Larger inputs and losses

One run per cell, all verified. Twenty workers had 1.2 GB of input each, five stores, new processes and `shuffle.prefetch=disk`.

| Workers' disks | 0.4.0: wall s; CPU s | New | Written to disk, GB |
| --- | --- | --- | --- |
| Unlimited | 94.9; 887 | 85.1; 954 | 27 and 33 |
| 40 MiB/s | 104.2; 1,007 | 94.0; 1,013 | 25 and 40 |

**The gain there is only 1.11 times,** since the stores' bytes limit both builds. The workers read at most 1.6 GB back from their disks, so this did not exceed the page cache as intended.

On 100 workers the jobs started later than their faults' schedule assumed, so only the first row below compares directly. No job rolled back.

| Fault | 0.4.0, s | New, s |
| --- | --- | --- |
| Three bursts of 5% before the job, and three in its first 8 s | 37.7 | 30.1 |
| 20% lost and the leader killed | 45.9, at second 12, in the join | 37.7, at second 18, in the last stage |
| The next job, without a fault | 31.9 | 23.9 |

## What stands in the way

| Obstacle | Measurement |
| --- | --- |
| The stores' bytes | They are busy for 16.7 of 26 s with steal time, against 10.7 s for plain transfers. Checkpoints are 13 GB of their 77 GB of PUTs. On 100 workers they are busy for 14.7 of 17.9 s |
| The slowest server of the scan | 2.1 s from the 90% to the end; the last workers waited 2.8 s for the store. A file has one copy, and a lagging GET is restarted only once |
| Five barriers on uneven machines | The tails take 7.0 to 10.3 s, or 26 to 37% of the job, against 10.0 s (22%) before. That sum includes the sample and the scan of orders, which overlap. The stores are a third busy in stages 11 to 13 |
| The draw's checkpoint | 0.8 s after its last batch. Accepting a batch without its copy would make a loss a rollback |
| New processes | The first job takes 1.7 times as long. In one profile, with a larger young generation, the compilers had 29% of its samples, and page faults 16% |
| One machine | Unchanged within the noise: 11.2 s against 11.3 with new workers, and 7.6 against 7.7 on a running cluster (medians of three alternating runs, seed 5207). On seed 5209 the speed over Polars was 1.67 (1.57 to 2.04) on a running cluster and 1.12 (1.01 to 1.33) with new workers, against targets of 2 and 1.5. Simple data takes 1.05 of 0.3.0's CPU time, against 1. The codecs [are its floor](last-stage-floor.md) |

The next steps would be to start a draw task when its deduplication task is accepted, to read ahead during the sample, and to let an idle new worker compile and touch its heap.
