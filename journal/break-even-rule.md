# The break-even rule

## Problem

Preempted and degraded machines slow down or fall silent; they do not reset their connections. Release 0.2.0 handled that with separate thresholds: a batch was
duplicated after 3 s + 4 times its estimate, a reader gave up after 1 s or 6 s of silence, and a quorum of failed fetches quarantined a source. None of them saw
a source that kept sending slowly, or a worker that woke for 0.1 s of each second. The table below reproduces the result: over 120 s for a job of 2 s.

## Decision

Start an alternative when the excess delay of some work is longer than the alternative plus a reaction time. [Recovery](../docs/internals/recovery.md#slow-workers) has the rule.
Readers decide nothing: they report their waits in heartbeats, and follow the leader's list.

## One machine

Six workers of 2 cores, 10 million simple clicks, `checkpoint=auto`, on a machine that other builds shared. The fault starts when the random stage is half done.
Every output equalled that of a run without faults. Before is the commit that restructured the leader; the runs did not alternate.

```sh
bin/lineal generate --clicks 10000000 --seed 5 --output DATA
bin/run-class testing io.lineal.testing.faults.cluster.GrayFailureBenchmark DATA DIR auto \
  NONE NONE SHORT_STOPS LONG_STOPS UNREACHABLE NONE SLOW_SOURCE NONE
```

| Seconds | Before | Verdict per stage | Verdict per job | Final (fde39a26) |
| --- | --- | --- | --- | --- |
| No fault | 1.6 to 3.5 | 2.5 to 4.6 | 3.7 to 5.8 | 1.8 to 3.0 |
| Stopped for 0.9 s of every second | 7.2, 5.9 | 8.9 | 7.3 | 4.9, 4.5 |
| Stopped for 4.5 s of every 5 s | 11.0, 2.8 | 16.3 | 8.4 | 7.1, 6.5 |
| Its peers cannot reach it | 15.9, 12.8 | 6.8 | 7.3 | 4.9, 4.4 |
| Serves 100 kB/s per connection | 121.5, 144.0 | 6.8 | 5.8 | 4.2, 4.1 |

The two middle columns ran under more load, as their first row shows. The final one includes the new checkpoint rule. A fault now costs 2 to 5 s, and no run rolled back.
Long stops show no gain: the first stop alone lasts 4.5 s, and costs that much whenever the stopped worker holds needed random output without a copy.

## Test VMs

60 one-core workers, 20 data stores, 100 million realistic clicks, default settings. Each figure is **one run**, the versions did not alternate, and the job is
shorter than the 60 s that the targets assume. The fastest runs without faults took 48.9 s (new, at d797acb0; the faults ran at fde39a26) and 49.3 s (0.2.0); the first job after a start took 53.6 to 56.9 s, and 70.4 and 68.0 s.
All outputs in the table matched `AttributionReference`.

| Fault | New: s, ratio, rollbacks | 0.2.0 | Target |
| --- | --- | --- | --- |
| One worker stopped 90% of the time, for 38 s from the end of the join | 62.4, 1.28, 0 | Not run | 1.15 |
| Three workers fall silent every 8 s, six times, and return empty | 61.5, 1.26, 0 | 89.3, 1.81, 0 | 1.3 |
| One link drops to 25 Mbit/s during the join | **97.3, 1.99, 0** | 86.8, 1.76, 1 | 1.15 |
| The same with `checkpoint=always`, near the end of the join | 56.7, 1.16, 0 | Not run | |

The new version ran the first three in one cluster, in the order link, stops, silences, so its leader had seen faults before the last run. So had that of 0.2.0.

**The slow link is a miss, and slower than 0.2.0.** The worker held about 70 MB of the random stage, which had no copy. Those take 22 s on the link. Two stages read them, and the
upload shared the link with 59 readers, so they crossed it more than twice. In 0.2.0 the worker's heartbeats starved, it was declared lost, and the rollback was cheaper than waiting.
Two options were not built. Holding the readers until the upload ends would send the bytes once, for an estimated ratio of 1.5. Treating the rollback as one more alternative would
cost about 12 s here, but gives up readable data. Only a copy made beforehand comes near the target, as the last row shows; `checkpoint=auto` does not count slow links among its risks.

## Duplicated work

The CPU time of duplicates is not recorded apart. The figure counts each duplicated task at its stage's mean CPU time, as if the loser had run to its end.

| Typical delay | Duplicates without faults | Share of CPU time |
| --- | --- | --- |
| The median of the workers | 24 (first job), 49 | 0.9%, 2.7% |
| The longest without the slowest tenth | 4 and 3 (first jobs) | 0.2%, 0.1% |

Nearly all were scans. Behind saturated stores healthy scans often take twice the median, and a duplicate reads the same store.

## What failed, and wrong guesses

- **Progress as a fraction of rows or tasks** was rejected on paper. Filters and skewed joins make a healthy batch look slow, and one task has no fraction. CPU time needs no estimate of the work:
  whatever part of a batch's age it does not explain was lost on that worker. The price is that a worker with a slow but busy CPU is never duplicated, unless it has just joined.
- **A verdict per stage** paid the detection again in each stage, and ignored a worker's silences. Long stops took 16.3 s, because random segments stayed on the stopped worker.
  The delay now accumulates per job, a silence counts, and the verdict covers every stage whose alternative is short enough.
- **Comparing a batch with the stage's finished batches** duplicated all repairs at once when all were equally late. The comparison is now between workers.
- **Delaying a duplicate until it would end after the pending tasks** looked like the cure for the scans. With batches of half the remaining time per slot, that is nearly always already so. It was reverted unmeasured.
- **Readers that never time out can deadlock repairs**, by holding every slot. A batch that waits for a source that is being recomputed is therefore revoked, and a repair precedes the repairs that read it.
- **One late worker raised everybody's timeouts** in 0.2.0, so a worker with long stops hid itself. The reaction time follows the second latest worker.

## Constants

| Policy | Before | After |
| --- | --- | --- |
| Liveness and worker health | 16 | 12 |
| Reader | 10 | 5 |
| Stragglers and new workers | 9 | 10 |
| Copies ([checkpoint policy](checkpoint-policy.md)) | 21 | 9 |
| All | 56 | 36 |

The count includes factors written inline. The target was half. Five of the rest belong to workers that have just joined; an initial slowdown could replace them.

## Second round

| Change | Why | Model of 60 VMs, three seeds, before and after |
| --- | --- | --- |
| A long batch of a slow or silent worker is divided among the others, at most once; a known slow worker loses it before it is late | One slot needs as long for a duplicate as the original did | Stops 1.08 to 1.09, then 1.06 to 1.07; cut inbound 1.09, then 1.07; silent losses 1.15, then 1.14 |
| The CPU time per operator step is compared with the stage's other batches | Heavy rows take more steps, and a slow processor longer for each | A processor ten times slower: 1.20, 1.25, 1.09 with the first change, then 1.08, 1.07, 1.07 |
| A fault only raises a slowdown | Each further silence had lowered a stopped worker's slowdown, until it got work again | Part of the first row |
| A new worker starts at the lowest measured speed | It replaces five constants | Not measured: the model has no compiler |

Without faults that model takes 1.05, for the [copies](checkpoint-policy.md#copies-from-the-first-job), which gave most of the gain. On one shared machine, the benchmark above took these seconds, one run each:

| | No fault | Short stops | Long stops | Unreachable | Slow source |
| --- | --- | --- | --- | --- | --- |
| Before | 2.5 to 3.5 | 5.4 | 6.7 | 4.7 | 4.6 |
| After | 1.8 to 3.4 | 3.6 | 2.8 | 3.9 | 3.9 |

Control connections now carry the low-delay type of service. That helps only where a queue honors it; the VMs' slow link is one FIFO of 0.5 s, so the gain is unmeasured. There the link empties because readers leave the slow worker.

The first count was not written down item by item, so this one is. Like the first, it omits retry limits, quarantines, batch sizes, work stealing and the 16 restores for which readers wait.

| Policy | Before | Now | Constants |
| --- | --- | --- | --- |
| Liveness | 12 | 10 | Heartbeat, reaction time, its factor and its maximum, lease and its growth, reconnection, registration, witnesses, first backoff |
| Reader | 5 | 4 | Check interval, connection timeout, reported waits, timeout of a peer copy |
| Stragglers | 10 | 7 | One half-life for all measurements, noise share, faulty share and its minimum, weight of a finished batch, prior and limit of a worker's speed |
| Copies | 9 | 7 | Prior rate and its horizon, latency, least throughput, copyset size, the factor that marks a store-bound scan, share of memory after disk damage |
| All | 36 | 28 | |

Five of 200,000 new schedules found a fault that the 200,000 before them had not: accepting one held batch marked the next one's worker as slow, and the leader failed. They pass at 7c15a272.

Three scripted tests changed with the rules that they described: a replacement's small batches (a third, once the cluster has worked), its late batch (now any slow processor), and the list update after an unreachable source, which now
includes the other workers' new copies. `FirstJobTest` allowed a one-minute job 1.03 without copies; it now requires the copy, and 1.08.
A second reader checked these changes. The 1.08 is a looser bound, which is the price of the copy and equals the target. `ScaleTest` now counts only new readers' store requests, as the model did
before it had running readers, so no test bounds the requests of readers that run during a loss.

Seed 706019 did not end: two workers had both failed a task on a damaged checkpoint, and every retry went to the same one, so no quorum of reports formed. The retry now avoids the last reporter.
Seed 2345209, one of the next million, had another cause: each of two workers had prefetched the segment whose checkpoint the other reported. A report now drops that stage's prefetch caches.

## Checks

Seeds 0 to 999,999 passed at d797acb0, and the next million at fde39a26. `RandomScheduleTest` detects every removed protection. One fault test changed: `BrokenWorkerTest` waited for a reader's
failed batch, which no longer occurs, and now waits for `WORKER_SLOW`. Five scripted tests of the old thresholds were replaced by `GrayFailureTest`, and two of the reader's were rewritten.
