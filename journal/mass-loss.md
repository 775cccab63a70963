# A loss delays only its own work

## Problem

On 400 one-core VMs, release 0.3.0 took 1.74 times its failure-free time when 5% of the workers fell silent in each sixth of the job, and 1.67 times when 30% did at once.
The second run added 12% of CPU time, and the median worker was idle for half of it. On one machine, a new leader that lost 30 to 60% of ten workers rolled back, at up to 3.5 times:
its forecast expected no loss, so nothing was copied. Copies on peers do not help there. A burst of 30% takes some set of three among 400 workers with probability 97%.

## The model

The timed simulator got the plan with exception rows, broadcasts, a leader that can be killed, preemption notices, and replacement workers with cold code. The plan's stages are copied
from a job report; the simulator does not call the planner. Three numbers are fitted to the VMs' runs **without** faults: the store's rate (4.35 GB/s), the CPU time of one request to a peer (7 ms),
and a new process's warm-up (9 CPU s, the excess of a first job on 20 VMs). With the plan and the scheduler of 0.3.0:

| 400 VMs | Measured, one run each | Simulated |
| --- | --- | --- |
| Scan; middle stages; last stage, in seconds (fitted) | 21 to 27; 22; 15 to 16 | 20; 21; 20 |
| 5% in each sixth | 1.74 | 1.69 to 2.22 at six phases, median 1.90 |
| 30% at once, in the join | 1.67 | 1.37 and 1.90 at the two nearest times; 1.04 to 1.90 at six |
| Leader kill | 1.07 | 1.00 to 1.59 at six times, median 1.09 |

The former model understated repeated losses by a quarter. What it lacked was the **fixed cost of a batch**: 400 requests take 2.8 s, whatever the batch's size.

## What the model showed

1. **A loss made healthy workers look slow.** Repairs, retries and stolen batches are small, and pay the whole fixed cost. The leader expected a time in proportion to their bytes, marked their workers as slow,
   divided those workers' batches into still smaller ones, and gave them a third of the next stage. One run without any fault took 88 s instead of 61 this way.
2. **More than 16 restores restarted every reader that was still fetching,** and its tasks lost their owner, so another worker fetched everything again. On 40 workers with slow links, one loss cost about 50 s.
3. **One restore of any input stopped the owners that had their whole input,** if the stage also read a broadcast.
4. **A loss in the last stage could repair seven stages in a row,** each after the detection and with its own fixed cost.

## Changes

Multiples of the failure-free time on the 400 simulated VMs, at four evenly spaced times. Each row includes those above it. The first three have 700 million clicks and the earlier exchange (71 s).

| Change | 5% in each sixth | 30% at once | 30% after a notice of 2 s | Leader kill |
| --- | --- | --- | --- | --- |
| Before (six times, and an earlier version of the model) | 1.69 to 1.88 | 1.12 to 1.86 | 1.03 to 1.93 | 1.00 to 1.14 |
| Random and narrow stages go to the store | 1.92 to 1.99 | 1.13 to 1.63 | 1.15 to 2.08 | 1.00 to 1.41 |
| The common wait for input is no delay; postponed tasks keep their owner; cause 3 | 1.49 to 1.84 | 1.13 to 1.57 | 1.15 to 1.43 | 1.00 to 1.18 |
| Readers wait for restores; drains go by cost; relays, and replacements that prefetch; a first scan without URLs. 850 million clicks, 60.5 s | 1.18 to 1.23 | 1.09 to 1.21 | 1.09 to 1.23 | 1.00 to 1.06 |

**Most of the last step is probably the exchange's:** relays remove the fixed cost, and the middle stages take 10 s instead of 25. The step was not divided.

**Readers wait for restores.** A silent holder stays in the segment list while more than 16 of its stage's segments are restored. Its readers keep waiting for it, as they do for any listed source, so neither the protocol nor the reader changed.
On 40 workers with a store of 500 requests per second and `checkpoint=always`, two seeds took 1,836 and 1,809 s with restarts, and 1,753 and 1,735 s without. **A wrong guess: new readers can start as well.** With prefetch that changed nothing (735 s both, on 100 workers),
and without it the first seed took 1,887 s, probably because they share the links with the restores. Only a stage's last tenth now starts, since on a cluster that loses workers faster than a restore ends, some restore always runs.

## Which copies

| Option | Result | Outcome |
| --- | --- | --- |
| Copy by expected losses alone | A first job on 4 to 10 workers copies nothing | Kept for wide deterministic stages only |
| Always copy the random stage and the narrow ones | 12% of the input's bytes. Without faults: 60.5 s against 59.2 on the 400 VMs, and 1.03 on 60 simulated VMs, where the former rule cost 1.01 | Chosen |
| Copy the wide shuffle too | 40% of the input's bytes, to save a part of the first scan | Left to the comparison, which chooses it for 30 TB on slow links |
| Narrow means a share of the scanned bytes, or of the estimated time | The first scan now skips the URLs, which would have made the exceptions wide. Early estimates of time are unreliable | Rejected on paper. The limit is a share of all bytes read |
| Never give a nondeterministic stage to peers | A wide random stage on a slow store took [1.55 against 1.27](checkpoint-policy.md#options) | Peers stay where the upload would take over a quarter of the job, unless a recent burst took a tenth of the workers |
| Hedge late uploads on a peer | Seven gray failures on 60 VMs, wide random stage: 1.04 to 1.14 with hedges and the former rule, 1.06 to 1.15 without | **Deleted.** A duplicate of the held batch does the same. The known rollback in 4 of 400 bursts is gone |

The comparison's branch for nondeterministic stages, their probe and two special rules for first batches and short jobs are deleted too.

**A drain** uploaded needed segments in the order of their creation, so the wide shuffle came first. It now ranks them by the recomputation that a byte saves, and an urgent upload no longer waits for running background uploads.
A scripted test shows the order. Its gain was not measured alone; with default copies little but the wide shuffle is left to upload.

## One machine

`benchmarks/scale/mass_loss.py --clicks 8000000 --workers 5`: five one-core workers on four cores, of which three are lost in the middle of a stage and replaced at once. Every job has a new leader.
**The machine was heavily loaded by other programs** (load 50 to 100 on 32 cores), and each cell is one run, so the CPU seconds are the steadier figure. The exchange was still the earlier one.

| Ratio of wall time (CPU s; 45 to 46 without faults) | First scan | Find exceptions | Random stage | Last stage |
| --- | --- | --- | --- | --- |
| SIGSTOP; base 12.1 s | 1.32 (55) | 1.27 (52) | 1.99 (68) | 1.83 (63) |
| SIGKILL; base 12.5 s | 1.58 (66) | 1.51 (62) | 1.83 (62) | **2.05** (67) |
| SIGTERM, 2 s before SIGKILL; base 17.4 s, which was disturbed | 1.41 (58) | 1.14 (55) | 1.46 (69) | 1.12 (56) |

No run rolled back, every output was verified, and no file of a failed attempt remained 1 s after a job. No loss after the exceptions recomputed an accepted task.
A replacement registered 0.9 to 2.1 s after its start. Most of the added CPU time is its compilation: the cluster's first job, with five new workers, took 63 CPU s.

A second series had the new exchange and the faster operators, at a similar load. A shorter job makes the same compilation weigh more, and **two runs miss the target of 2.0**. Again none rolled back or left a file.

| Ratio of wall time (CPU s) | First scan | Find exceptions | Random stage | Last stage |
| --- | --- | --- | --- | --- |
| SIGSTOP of 40%; base 8.3 s (32) | 1.40 (41) | 1.92 (57) | 1.54 (45) | 1.42 (41) |
| SIGKILL of 60%; base 9.4 s (36) | 1.54 (48) | **2.23** (73) | **2.02** (63) | 1.85 (59) |

## 30 TB and 300 TB

Simulated: 400 workers of 16 cores, 5% lost per 10 minutes, replaced after 60 s. Cells are multiples of the default run without faults, and have **one seed** each, because a run takes 2 to 7 CPU minutes.
The code had the new exchange, and still let all new readers start during restores. No run rolled back.

| Links, store | Without faults, s | 5% at once | 5% spread |
| --- | --- | --- | --- |
| 1.25 GB/s, 400 GB/s | 317 | 0.93; the run may have met no burst | 0.97 |
| 240 MB/s, 200 GB/s | 694 | 1.06 | 1.12 |
| 1.25 GB/s, 60 GB/s | 1,118 | 1.02 | 1.02 |
| The first with disks of 500 MB/s and 16,000 IOPS | 733 | **1.35** | **1.35** |

The first row shows that runs differ by 7% for other reasons than losses. The last misses the target of 1.2: the stage that reads the wide shuffle takes 385 s without faults, and 625 s with spread losses.
The disks limit it, and the job then also copies the wide shuffle from them. That cause was not isolated.

300 TB on 2,000 workers of the first row takes 647 s without faults. **The run with spread losses did not finish in 22 minutes of real time,** against 12 without faults, so that target is unmeasured.
The planner's limit of 60,000 tasks gives two waves of 5 GB tasks there, and the retry of one last-stage task alone would add 15%.

## Checks

Of the 40,000 schedules from seed 835,000,000, one fails: in 835015214 the checker does not accept a `NO_PROGRESS` after two losses of one long task. It fails in the same way without these changes.
