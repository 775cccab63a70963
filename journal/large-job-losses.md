# Losses in a large job

## Problem

Simulated, 30 TB on 400 workers with slow disks took 733 s without faults and 1.35 times that under 5% losses per 10 minutes. The run of 300 TB with losses never finished.
On 400 real one-core VMs, a job of 44 to 54 s took 141 s with six bursts of 5%, 9 s apart, and one of 30%. The model had predicted 1.23 times.

Unless stated, the figures are simulated seconds of one seed, with a heartbeat every second. That makes a run three to four times faster, and delays each detection from 0.75 to 3 s.

## Two errors of the model

**The last stage ran as one wave of three-minute batches.** The first guess was a defect in the leader, whose weights left out the stage's scan. But the real plan's lookup follows the first scan's batches, and the model's plan had no scan to follow.

**No read came from the page cache.** Real sources read 256 KiB blocks for batches in rising order, which [took 1.04 times the disks' sequential time](owner-prefetch.md#beyond-the-page-cache). The model now counts blocks for those batches, and for a shuffle within an eighth of the heaps.
Owners' batches of a large shuffle still pay a read per slice, although a large page cache may serve them too. So the gain of the next section is an upper bound.

## A prefetch that cannot keep up

| 30 TB, disks of 500 MB/s and 16,000 IOPS | Scan | Stage that reads the wide shuffle | Last stage | Job |
| --- | --- | --- | --- | --- |
| The former model | 83 | 338 | 189 | 694 |
| The same, `shuffle.prefetch=never` | 64 | 313 | 271 | 801 |
| Model: the lookup follows the scan | 83 | 338 | 309 | 814 |
| Model: and the page cache | 82 | 271 | 155 | 555 |
| **Product: a prefetch on disk gives up early** | 66 | 95 | 155 | 360 |

The prefetch stopped only at the consumer's first batch. By then it had spent the disks' time on a part of the input, and its owners then read the rest in slices of 10 KB. Letting it finish would move each byte over the disk four times, which takes 240 s.
Now it gives up while the producer still runs, and the leader's existing rule then removes the owners. The last row was measured with a rule that gave up at any backlog of a third. But a producer's first wave can list half of its tasks at once, so the rule now also waits until two thirds are listed.

**It first gave up for any shuffle,** which took 3 TB of short rows on 240 MB/s links from 1,793 to 1,879 s. Two stages read one shuffle there, so each prefetched byte saves a second transfer. Such a prefetch now continues.

## Readers wait for a small repair

A recomputation cancelled every batch that was still fetching, and let none start. At 30 TB a loss thus cost a wave of fetches, 4 to 13 s, for a quarter percent of the input.
The lost holder now stays in the segment list, as it already did during restores, so its readers wait and the worker's code is unchanged.

| 30 TB, a loss every 30 s | No faults | Before | After | Stage that reads the wide shuffle: no faults, before, after |
| --- | --- | --- | --- | --- |
| Fast hardware | 247 | 284 | 274 | 49, 76, 58 |
| Slow disks | 360 | 439 | 385 | 95, 152, 105 |

Waiting readers hold their slots, which a repair of the repair, or another job, may need. Conditions on the lineage, on crash isolation and on small stages would each have excluded one deadlock. One observation replaces them: readers wait only while every batch of the repair has started on a serving worker,
those batches have at least half of its tasks, and no other job runs. The deepest repair then always advances. A reader that fails for lack of input also ends the wait, because its retry would fail at once; an existing test found that loop.

## What 400 VMs showed

The job log refuted the guess that copies were late: half were complete after 0.2 s. But one segment of ten tasks was lost within a second, and its recomputation needed the whole wide shuffle repaired. That cycle took 9 s, so the next burst began it again.

| Part of the cycle | Evidence | Change |
| --- | --- | --- |
| Detection after 2.2 to 3.3 s; the first burst took 0.9 s | The leases were 11 to 14.7 s, so the reaction time had risen. Two late workers sufficed, probably replacements | From 50 workers on, it leaves out new processes and the latest 2% |
| Nine tenths of a repair took 1.5 s, and the rest 2 s more | The last batches ran on workers that had just joined, which are the least loaded | A short repair leaves them out |
| The readers then took 5 s | They waited for dead relays | Part of the exchange |

Without faults, a source with a quarter of a core held its readers for 7 s, and was charged 1.7 s. Each wait was divided among all claims, half of which are queued on one-core workers. It is now divided among at most the slots. The gain of that was not measured.

The model's replacements now start 2.25 s late and send one heartbeat meanwhile. With a temporary wait of 4 s for every relayed fetch after a loss, it gives 99 to 113 s for the six bursts, against 51 s without faults; the real job was at about 125 s when its seventh burst came. Without that wait it gives 64 to 67 s.

The changes were compared without it, on a store fitted to the real last stage (6.3 GB/s), at the default heartbeat. The job takes 39.6 s without faults. Cells are means of six runs:

| Scheduler | 5% every 7 s | 30% once |
| --- | --- | --- |
| Before | 67.4 | 47.0 |
| All changes | 56.9 | 46.8 |
| Without waiting readers | 59.4 | 46.8 |
| With repairs on new workers | 60.0 | 47.3 |
| With the former reaction time | 60.2 | 47.0 |

**The shorter reaction time first made things worse** (65 to 71 s against 64 to 67), probably because it suspected the replacements themselves. They now keep the longer one. None of this has run on real machines.

Seed 940036334 then showed a repair that waited 16 s beside idle new workers, because other jobs held the only older one. New workers are now left out only while no other job runs.

On 100 VMs, a loss left at most 16 segments per stage to restore, so 200 batches read the checkpoints directly, and saturated one server for 9 s. The limit is now also 256 for segments times slots.
The model's store has no single servers, and shows no gain: 55.2 s against 54.1 under repeated losses, in four runs each.

## 30 TB

`preemption 30 400 3`, at commit `4fdbfbff`, before that limit. Cells are multiples of the run without faults **and without checkpoints**.

| Links, store | Base, s | No faults | 5% at once, three seeds | 5% spread, three seeds |
| --- | --- | --- | --- | --- |
| 1.25 GB/s, 400 GB/s | 233 | 1.02 | 1.07, 1.03, 1.03 | 1.06, 1.11, 1.13 |
| 240 MB/s, 200 GB/s | 618 | 1.08 | 1.07, 1.11, 1.10 | 1.08, 1.10, 1.15 |
| 1.25 GB/s, 60 GB/s | 952 | 1.12 | 1.13, 1.15, 1.13 | 1.17, 1.17, 1.16 |
| The first with disks of 500 MB/s and 16,000 IOPS | 360 | 1.04 | 1.05, 1.10, 1.06 | 1.10, 1.10, 1.10 |

## 300 TB

| 2,000 workers, fast hardware | No faults | A loss every 6 s | Ratio |
| --- | --- | --- | --- |
| 60,000 tasks | 643 | 875 | 1.36 |
| 240,000 tasks | 637 | 724 | 1.14 |

With two waves, each retry and each repair is half of a stage. The planner's limit is now eight tasks per slot, if that exceeds 60,000. The planner's own 256,000 tasks, the other hardware rows and bursts were not run. A run takes 4 to 8 minutes of a core. Its profile is flat.

## Segment lists

The leader's entries still grow with segments times workers. At 24 bytes each, which [a list of one segment per worker](one-exchange.md#segment-lists) takes:

| Without faults | Entries | Bytes | Busiest stage |
| --- | --- | --- | --- |
| 30 TB on 400 workers | 49 million | 1.2 GB in 239 s | 24 MB/s for 4 s |
| 300 TB on 2,000 workers | 1,083 million | 26 GB in 637 s | 190 MB/s for 12 s |

That is at most 15% of a 10 Gbit/s link at ten times the intended size, so passing lists between workers was not built. The model does not charge the leader for these bytes or for its CPU time.
