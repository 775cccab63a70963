# Recovery on 60 VMs

## Problem

The [last attempt](break-even-rule.md#test-vms) measured three faults, once each, on a job of 49 s. Each run needed a fault plan with fixed times, and a job under faults has no known length.
The timed model had no slow workers and had never been compared with such runs.

## Method

60 workers, 2 coordinators, 20 MinIO data stores, a log store and a driver, each a VM of one core and 4 GiB. Their network runs through a tunnel on that core, with an MTU of 60,000.
The input is 220 million realistic clicks (seed 161, 27 GB), so that the job lasts over 60 s. Series `a` had 170 million. Every output was compared with `AttributionReference`.

[`fault_series.py`](../docs/internals/benchmarks.md#faults) runs a fixed series. Each machine injects its own faults when it sees the job, so no time is spent in idle slots.

- A slow link, the stops and the cuts start when the salted stage is complete, when the victim holds the most output that cannot be recomputed. The slow disk starts with the job.
- The link is a token bucket with a queue of 0.5 s in each direction. A cut discards the packets of shuffle connections that one side opens.
- `silent`: three workers are killed behind a route that discards their packets, and restart empty after 15 s. That repeats until the job ends, every 11 s (13 s in series `d`, 15 s with 0.2.0).
- `all`: five workers with one gray failure each (the link has 10 Mbit/s), the silent losses, and SIGKILL of the leader after four of those intervals.
- Each series restarts all processes with an empty log, and begins with a job that is not measured. That job was small in series `b` and `c`, so b1 and c1 still paid for compilation.

## Result

Multiples of the version's fastest run without faults: 69.9 s for 82138a03 and af8fd978, which are pooled, and 107.8 s for 0.2.0. No run of those two commits rolled back.
**No row with a fault has the three runs that the targets ask for.** A worker VM vanished, which ended series `j` before its runs with losses. Each figure of 0.2.0 is one run, except `checkpoint=never`.

| Condition | Median | Worst | Runs | 0.2.0 | Target |
| --- | --- | --- | --- | --- | --- |
| No fault | 1.08 | 1.11 | 3 | 1.03 | 1.08 |
| `checkpoint=never` | 1.11 | 1.20 | 2 | 1.01 |  |
| Link of 10 Mbit/s | **1.16** | 1.16 | 1 | 1.89 | 1.15 / 1.3 |
| Link of 25 Mbit/s | **1.21** | 1.29 | 2 | 1.93, with a rollback | 1.15 / 1.3 |
| Disk of 2 MiB/s | **1.17** | 1.17 | 1 | 1.08 | 1.15 / 1.3 |
| Stopped 90% of the time | **1.20** | 1.20 | 1 | 2.64, with a rollback | 1.15 / 1.3 |
| Peers cannot reach it | **1.30** | 1.30 | 1 | 1.28 | 1.15 / 1.3 |
| It cannot reach its peers | 1.06 | 1.06 | 1 | 0.92 | 1.15 / 1.3 |
| Silent losses, on a leader that has seen none | **1.65** | **1.65** | 1 | 2.34 | 1.3 / 1.6 |
| All together, with a leader kill | **2.24** | **2.24** | 1 | Over 3.37 | 1.6 / 2.0 |
| `RAND(42)`, no fault | 1.00 | 1.00 | 1 | Not run |  |
| `RAND(42)`, silent losses | 1.56 | 1.56 | 1 | Not run |  |

Bold figures miss their target. Duplicated work without faults was 0.3 to 1.5% of the batches' CPU time, against a target of 3%.
0.2.0's ratios are probably low: its run with a cut worker took 99.7 s, less than any without faults.

**The scan's time is noisy, and it is half of the job.** From series `h` on, the same scan took 25 to 44 s. The host stole about a fifth of the stores' CPU time, and they held 0.9 to 1.7 GB each.
A fault that starts after the scan is therefore better judged by the column "After the salted stage" below. The versions did not alternate.

## What the runs found

- **A gray failure now adds 0 to 6 s** after the salted stage, against 26 to 29 s without faults. With 0.2.0 a link of 10 Mbit/s added about 90 s.
- **Direct reads of checkpoints made the combined row diverge** (f1). Restores began at 64 slots, and this cluster has 60. One stage made 143,761 slice reads and took 74 s instead of 3.
  With restores on any cluster it made 443 and took 5.5 s (h2).
- **Silent losses now cost most in the last stage:** 40 s against 20 (h1). By then 18 to 27 workers had been replaced. Their input caches were gone and their JVMs were cold; the two shares were not separated.
  The cache shortens the failure-free job and not this one, so it raises the ratio.
- **Planning takes 1 to 12 s** on the one-core coordinator, against 1 to 4 s in 0.2.0. It is longest in a leader's first jobs, and was not profiled.
- **Two peer copies cost more than the default** (d6 against d2: a random stage of 17.3 s against 11.3, and 8.4 without copies). A worker VM vanished at about that time. With `checkpoint.target=store` the stage took 10.1 s (e1, a later plan with half its bytes).
- **A store VM vanished during e1's commit.** The job waited for it. The bucket was then emptied to regenerate the input, and the job published metadata that it had prepared earlier, whose files no longer existed.
  The next reader failed with `INPUT_CHANGED`. A commit does not check again that the store has kept acknowledged objects.

## The timed model

| Attempt | Outcome |
| --- | --- |
| First-come queues, with a batch's end fixed at its start | Cannot change a rate in mid-transfer. Replaced by equal sharing |
| One transfer for all healthy sources and one for each impaired one | Predicted 2.06 for the slow link of the earlier policy, which had measured 1.99 |
| A prefetch that follows each segment | 239 s for the test with 10,000 workers. One fetch per increment of the list takes 30 s |

Running readers now read checkpoints too, which the old model had omitted: 520,000 requests in one of `ScaleTest`'s runs. Its request bounds count new readers only, as they did in effect before.
Its bound of 1,800 s on that run's time is gone, and **the run now takes 2,190 s**, on a store of 500 requests per second; the comparison with direct reads stays.

[The last section](#error-of-the-timed-model) has the error per row. The model is optimistic about losses, because a new worker is fast at once and the stores are one even resource.

30 TB on 400 workers at d436565e, median / worst of three seeds, over the faster failure-free run:

| Cluster | Base, s | No faults | 5% at once per 10 min | 5% spread over 10 min |
| --- | --- | --- | --- | --- |
| Links 1.25 GB/s, store 400 GB/s | 272 | 1.00 | 0.99 / 1.00 | 1.15 / 1.20 |
| Links 240 MB/s, store 200 GB/s | 829 | 1.00 | **1.30** / 1.35 | 1.20 / 1.20 |
| Links 1.25 GB/s, store 60 GB/s | 1,022 | 1.00 | 1.05 / 1.21 | 1.05 / 1.12 |
| The first with disks of 500 MB/s and 16,000 IOPS | 354 | **1.27** | **1.24** / 1.26 | **1.29** / 1.32 |

The first row's job is shorter than the interval between bursts, so a run may meet none.

## All runs

Times are in seconds. The duplicated share counts each duplicated or reassigned task at its stage's mean CPU time, as if both executions had run to their end.
After a rollback, the salted stage's end is that of its last attempt.

| Run | Commit | Condition | Seconds | Planning | Scan | After the salted stage | Rollbacks | Duplicated CPU | Output |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| a0 | 723dfb18 | `none` | 73.7 | 1.6 | 17.8 | 45.9 | 0 | 0.4% | verified |
| a1 | 723dfb18 | `none` | 68.5 | 1.6 | 15.0 | 45.7 | 0 | 0.9% | verified |
| a2 | 723dfb18 | `scan.late_materialization=never` | 67.4 | 3.4 | 18.1 | 29.1 | 0 | 0.2% | verified |
| b1 | 0.2.0 | `none` | 111.3 | 3.5 | 24.1 | 42.2 | 0 | 0.0% | verified |
| b2 | 0.2.0 | `disk` | 116.9 | 1.7 | 23.1 | 45.0 | 0 | 0.2% | verified |
| b3 | 0.2.0 | `stop` | 284.8 | 1.4 | 26.7 | 87.7 | 1 | 1.5% | verified |
| b4 | 0.2.0 | `cut-out` | 99.7 | 0.9 | 24.9 | 48.3 | 0 | 0.0% | verified |
| b5 | 0.2.0 | `cut-in` | 137.6 | 1.7 | 23.3 | 86.2 | 0 | 0.0% | verified |
| b6 | 0.2.0 | `link-25` | 208.4 | 1.4 | 25.5 | 56.5 | 1 | 0.3% | verified |
| b7 | 0.2.0 | `link-10` | 203.8 | 1.6 | 30.3 | 131.9 | 0 | 2.1% | verified |
| c1 | 0.2.0 | `checkpoint=never` | 110.1 | 4.1 | 26.4 | 47.9 | 0 | 0.0% | verified |
| c2 | 0.2.0 | `silent` | 252.0 | 2.7 | 26.0 | 137.9 | 0 | 1.4% | verified |
| d1 | a2636ec8 | `link-10` | 78.5 | 8.6 | 21.5 | 35.1 | 0 | 0.4% | verified |
| d2 | a2636ec8 | `none` | 74.6 | 5.6 | 25.0 | 30.8 | 0 | 0.4% | verified |
| d3 | a2636ec8 | `checkpoint=never` | 71.4 | 7.1 | 25.5 | 27.9 | 0 | 0.6% | verified |
| d4 | a2636ec8 | `stop` | 72.7 | 2.6 | 26.8 | 30.0 | 0 | 1.4% | verified |
| d5 | a2636ec8 | `silent` | 106.7 | 10.3 | 31.1 | 48.4 | 0 | 2.0% | verified |
| d6 | a2636ec8 | `checkpoint.target=peer` | 82.0 | 6.1 | 25.3 | 31.1 | 0 | 0.3% | verified |
| e1 | 104a2f0c | `checkpoint.target=store` | 279.3 | 11.8 | 37.6 | 217.9 | 0 | 0.5% | lost with a store; see below |
| f1 | 7153300b | `all` | 261.7 | 4.7 | 30.7 |  | 0 | 4.6% | cancelled at the timeout |
| g1 | 0.2.0 | `checkpoint=never` | 107.8 | 4.4 | 33.3 | 40.8 | 0 | 0.4% | verified |
| g2 | 0.2.0 | `all` | 363.7 | 1.7 | 34.8 |  | 0 | 2.7% | cancelled at the timeout |
| h1 | 82138a03 | `silent` | 115.2 | 8.3 | 35.8 | 51.3 | 0 | 3.1% | verified |
| h2 | 82138a03 | `all` | 156.6 | 4.1 | 26.8 | 80.4 | 0 | 3.2% | verified |
| h3 | 82138a03 | `checkpoint=never` | 84.1 | 4.2 | 40.6 | 28.1 | 0 | 0.9% | verified |
| h4 | 82138a03 | `none` | 77.7 | 2.6 | 36.8 | 26.6 | 0 | 1.5% | verified |
| h5 | 82138a03 | `seeded,silent` | 108.8 | 2.2 | 40.8 | 47.8 | 0 | 3.7% | verified |
| i1 | 82138a03 | `link-10` | 81.1 | 7.3 | 31.8 | 29.6 | 0 | 0.8% | verified |
| i2 | 82138a03 | `link-25` | 90.4 | 3.9 | 42.9 | 31.6 | 0 | 2.1% | verified |
| i3 | 82138a03 | `disk` | 81.7 | 5.2 | 35.8 | 27.3 | 0 | 1.2% | verified |
| i4 | 82138a03 | `stop` | 83.9 | 1.9 | 42.7 | 28.7 | 0 | 1.1% | verified |
| i5 | 82138a03 | `cut-in` | 91.1 | 2.7 | 44.4 | 32.4 | 0 | 1.6% | verified |
| i6 | 82138a03 | `cut-out` | 74.1 | 1.2 | 33.1 | 26.4 | 0 | 1.2% | verified |
| i7 | 82138a03 | `checkpoint=never` | 71.2 | 3.2 | 33.2 | 26.3 | 0 | 0.6% | verified |
| i8 | 82138a03 | `none` | 75.8 | 2.3 | 36.5 | 26.0 | 0 | 0.5% | verified |
| i9 | 82138a03 | `seeded` | 69.8 | 7.1 | 27.1 | 27.3 | 0 | 0.7% | verified |
| j1 | af8fd978 | `link-25` | 78.1 | 7.7 | 33.5 | 27.0 | 0 | 0.7% | verified |
| j2 | af8fd978 | `none` | 69.9 | 5.5 | 25.4 | 28.6 | 0 | 0.3% | verified |

## Error of the timed model

The simulator's `calibration` compares an earlier form of the model, without cold workers, with these runs. Its hardware is fitted to the stage times without faults.
The slowdowns are predictions, the median of five seeds. A measured figure is the median of one to three runs.

| Condition | Measured | Simulated | Error |
| --- | --- | --- | --- |
| Seconds without faults or checkpoints (fitted; without planning) | 69.9 | 60.8 | -13% |
| No fault | 1.08 | 1.01 | -7% |
| Link of 10 Mbit/s | 1.16 | 1.03 | -11% |
| Link of 25 Mbit/s | 1.21 | 1.03 | -15% |
| Disk of 2 MiB/s | 1.17 | 1.02 | -13% |
| Stopped 90% of the time | 1.20 | 1.03 | -15% |
| Peers cannot reach it | 1.30 | 1.03 | -21% |
| Cannot reach its peers | 1.06 | 1.03 | -3% |
| Silent losses | 1.65 | 1.24 | -25% |
| All; no simulated leader kill | 2.24 | 1.40 | -37% |

The measured times of single faults include a scan whose time varied by up to 17 s for reasons outside the fault. The model **understates the cost of repeated losses**: its replacement workers are
fast at once, and its stores are evenly loaded. No real run had 16-core workers or terabytes, so the 30 TB figures rank policies but do not prove a bound.
