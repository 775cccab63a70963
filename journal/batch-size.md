# Batch size

## Problem

Plans have thousands of tiny tasks, so the scheduler forms the units of work. Large batches give large
segments, few files and long reads. Small batches let all cores finish a stage together and lose little at
a kill. The main job has four large stages of 1 to 4 s, so 100 ms of idle cores per stage is 3% of it.

## The rule

Guided self-scheduling: each batch takes 1/(2 x slots) of the pending bytes. Most bytes go into large
batches, and the tail is fine-grained. A fixed size was not built: at 30 ms per batch, which a short tail needs,
a 36 CPU-second stage has 1,200 segments, and the next stage reads 1.4 million slices of 2 KB.

The lower bound comes from the same arithmetic. With n batches on both sides, a slice is bytes/n², so n is at
most sqrt(bytes / 16 KiB). It is rounded down to whole waves, since 1.3 waves of equal batches take as long
as 2.

Measured on 100 million clicks and 4 x 4 cores, from the accepted batches in the job log:

| Stage | Tasks | Batches | Longest and shortest batch | Idle time per slot at its end |
| --- | --- | --- | --- | --- |
| Scan clicks | 210 | 95 | 1,503 and 122 ms | 163 ms, filled by the scan of orders |
| Deduplicate and salt | 4,236 | 114 | 1,676 and 75 ms | 72 ms |
| Join | 797 | 114 | 708 and 28 ms | 23 ms |
| Last touch | 204 | 69 | 93 and 15 ms | 14 ms |
| Outer join and write | 797 | 114 | 1,628 and 78 ms | 38 ms |

Slots were busy for 96.5% of the time. From a seal to the first batch of the next stage took 6 to 18 ms, the log
write included, with one outlier of 172 ms. An acceptance does not delay the next assignment: only a
seal, a rollback or a changed segment list makes a job's commands wait for the log.

## Large against small

Simulated on 30 TB and 400 workers with `checkpoint=auto`, as median multiples of the default's time without faults or
checkpoints ([method](checkpoint-policy.md)). This comparison was not run on real processes.

| Least slice | Batches | 240 MB/s, no faults | 240 MB/s, spread kills | 1.25 GB/s, no faults | 1.25 GB/s, spread kills |
| --- | --- | --- | --- | --- | --- |
| 1 MiB | 41,036 | 1.34 | 1.51 | 1.58 | 1.91 |
| 16 KiB (chosen) | 168,667 | 1.21 | 1.24 | 1.13 | 1.39 |
| 1 KiB | 307,095 | 1.21 | 1.23 | 1.11 | 1.54 |

One wave of large batches loses everywhere. Smaller batches gain at most 2%, and lose 11% under kills on the faster links.

## What real runs changed

**Memory.** A batch fetches all of its input before it computes, into a tenth of the worker's memory. The first
cap was a fixed 256 MB, which spills below 2.5 GiB per core. It is now 1/16 of a slot's memory.

**Bytes are the wrong measure for a CPU-heavy stage.** In a 30-minute run on 20 machines, a stage of few bytes
got only four waves of batches, which ran for 50 to 190 s each, and took 547 s for 466 s of work. Batches are now
capped at 20 s as soon as one has been measured, and the lower bound also accepts 2.5 ms of CPU time per
slice in place of 16 KiB. The first version of that used wall time. It was replaced before it ran: fragmented
fetches raise wall time, which would then allow more fragments.

**A queued batch behind a slow one.** A one-slot worker is given 80% of its share of a stage in the first
instant, half running and the rest queued. After kills, a replacement worker ran uncompiled code three times
slower, and slot use on 20 one-core workers fell from 96% to 83%. Idle slots now take queued batches over, and a
worker that has just joined gets batches a quarter of the size. The machine was too loaded to time either change
alone. In the simulation of 30 TB with spread kills, which has no compilation, the two together with the two-tier
checkpoint rule took the job from 1,762 s to 1,661 s.

**Small stages waited for a slot.** A chain of two broadcast stages started first, but its second stage waited
0.8 s for a batch of the large scan to end, and minutes in the 30-minute run. Small stages now run beside the slots,
like repairs and small jobs.
