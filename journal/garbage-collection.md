# Garbage collection and first-touch page faults

## Problem

With the parallel collector, the main job's workers spent 9 to 22 CPU seconds in collections, and a small
query beside it waited up to 1.5 s for one. Most of that was system time. A worker allocates 20 GB for 25 million
clicks, and nearly all of it dies young. But 600 MB of pooled shuffle blocks and 500 MB of compressed Parquet pages
survive. The collector copied them two or three times, finally into old-generation memory that was never touched.

On a virtual machine whose host has not yet backed that memory, a first touch costs 1.8 CPU s per GB. Inside a pause it cost
5.4 s per GB, probably because all collector threads write to the same huge page, and every slot waits for them.

## Options

100 million clicks, 4 fresh workers of 4 cores and 8 GiB, on an idle 32-core VM, commit `80a3555`. The
options ran in turn, four times. The machine became faster from round to round, so compare within a column.

| Collector, young generation | Job CPU s | Collector CPU s | Longest pause, ms |
| --- | --- | --- | --- |
| Parallel, 1 GiB | 216, 206, 184, 170 | 19.2, 10.4, 9.1, 9.1 | 114, 74, 65, 77 |
| **G1, 768 MiB** | **186, 192, 179, 163** | **3.4, 3.4, 3.3, 3.3** | **30, 39, 39, 38** |
| G1, 384 MiB | 203, 208, 181, 196 | 6.4, 6.0, 5.8, 6.2 | 32, 31, 36, 45 |
| G1, 160 MiB | 213, 212, 187, 176 | 12.1, 12.0, 10.3, 10.1 | 40, 34, 28, 30 |

G1 has regions of 1 MiB here. It allocates an array of half a region or more in place, never copies it, and frees it at
the first young collection after its death. The slot that asks for a block also takes its page faults, while the other slots
continue. So the blocks needed no off-heap memory, only 64 bytes less, to fit one region with their header.

One worker's share (25 million clicks), in simultaneous pairs of runs on a loaded machine:

| Option | Collector CPU s, user + system | Peak resident memory |
| --- | --- | --- |
| Parallel | 1.9 + 6.3 | 3.0 GB |
| Parallel, young generation of 128 MiB | 9.6 + 13.8 | 4.5 GB |
| Parallel, 512 MiB, promotion after one collection | 2.3 + 2.7 to 3.8 | 3.2 GB |
| Parallel without huge pages | 1.6 + 2.0, and 1.5 more system time in the slots | 3.1 GB |
| G1, 256 MiB, marking from 10% of the heap | 3.5 + 2.6 | 1.9 GB |
| G1 as chosen | 0.8 + 2.3 | 2.5 GB |
| Parallel, worker of 2 GiB | 4.1 + 5.3 | 1.9 GB |
| G1 as chosen, worker of 2 GiB | 0.6 + 0.1 | 1.8 GB |

A young generation that fits the cache is out of reach: the cost of a collection is that of the buffers in use, so halving
the size doubles the total. G1's slots were at first about 10% slower. Unlike the parallel collector, it
puts safepoint polls into counted loops, and the launcher now removes them.

With a nearly full heap (512 MiB for 2 slots, 2 shuffle partitions, so that operators spill), collection fell from 17.0 to 5.8 CPU s
for `distinct_counts.sql`, from 44.0 to 26.2 for `long_string_keys.sql` and from 17.8 to 15.4 for `sessions.sql`.

## Decision

G1, with regions of 1 MiB, a young generation of at most 192 MiB per core, and promotion after one collection. Without
the limit, G1 would cycle through 60% of the heap and touch all of it. A buffer that lives for a whole batch should be
at least 512 KiB, and 64 bytes short of a whole number of MiB.

## The initial heap of a worker

A local cluster fixes each worker's heap, but `lineal worker` started with 1.5% of the memory. On 400 VMs, marking, its remembered sets and the entry barriers that it arms took 6% of the workers' CPU time.
Two jobs of 8 million clicks on one core and a heap of at most 2,800 MiB, simultaneously on a loaded machine:

| Heap | Marking cycles | Collector CPU s in the second job | Job CPU s |
| --- | --- | --- | --- |
| From 64 MiB | 42 | 1.69 | 39.5 |
| From 64 MiB, never shrinking | 32 | 1.59 | 40.4 |
| **Fixed** | 0 | 0.43 | 37.6 |

A fixed heap delays the start by about 7 ms per GB. On a heap of 896 MiB for four cores, marking from a fixed 70% cut 20 cycles to 4 and saved 0.8 of 58 CPU s,
but had 5 evacuation failures instead of 2, and was not adopted.

## The initial heap of a job in the command's process

`lineal run` without workers still started with 1.5% of the memory. Each marking cycle shrank the heap, once from 4.4 to 1.7 GB, and the slots then faulted the same memory in again.
The main job on 26 million clicks, 16 slots on 11 cores of a loaded machine, one run each. The last column divides all profile samples by those in libzstd, which removes the machine's speed.

| Heap | Young collections | Marking cycles | Page faults of Java threads, sampled s | Job CPU s | Relative CPU |
| --- | --- | --- | --- | --- | --- |
| From 2 GiB | 38 | 10 | 10.7 | 135 | 4.65 |
| Never shrinking | 24 | 4 | 7.9 | 125 | 4.14 |
| **Never shrinking, from 512 MiB per core** | 12 | 0 | 4.6 | 110 | 3.99 |

The price is about 5% more CPU time in a job of 100,000 clicks on 16 cores: 9.4, 9.9, 10.5 and 11.3 s against 8.9, 9.1, 10.0 and 10.7. A worker's fixed 70% would add 0.6 s to the start on this machine.
The launcher computes a percentage, because `-Xms` above a user's `-Xmx` is an error. It does not read a container's limit, so there the initial heap is smaller than intended.
