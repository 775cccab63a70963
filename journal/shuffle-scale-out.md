# The shuffle on 100 machines and beyond the page cache

## Problem

Two estimates called for a new design, in which each worker owns a range of partitions, fetches it while the producer stage
runs, and regroups it on its own disk. First, at 30 TB a source would read 5.5 KB at a time from disk. Second, every batch
asks every worker, and throughput per worker fell to 56% at 100 workers. Both were tested before anything was built.

All runs used one-core VMs with 4 GiB, whose processors differ by up to a factor of 2 and whose network runs through a tunnel
on that core. They had `checkpoint=never` and no start-up cache. Every result equalled a checksum computed without the engine.
Plain sockets (`all_to_all.py`, 100 VMs, 150 MB each way) took 2.2 s on the median VM and 3.2 s on the slowest: 14.5 and 21 ms per MB.

## Experiment 1: data beyond the page cache

```sql
SELECT COUNT(*), SUM(SHIFTRIGHTUNSIGNED(a ^ b ^ c ^ d ^ e ^ f ^ g ^ h, 36))
FROM (SELECT /*+ REPARTITION(60000, a) */ *
      FROM (SELECT XXHASH64(id) a, XXHASH64(id + 1) b, ..., XXHASH64(id + 7) h FROM range(0, 4000000000, 1, 60000)))
```

100 workers with heaps of 1,000 MiB shuffle 260 GB, in slices of 13 KB. The disks are capped at 3,000 operations and 125 MiB per second,
with Linux's default read-ahead of 128 KiB. Files in memory leave 670 MiB of page cache, a little over a quarter of a worker's data.
The writing stage took 20 to 21 s in every run, which is the disk's limit. Each row adds to the one before:

| Build | Job s | Reading stage s | Fetched GB | Spilled by readers GB | Disk reads on one sampled worker |
| --- | --- | --- | --- | --- | --- |
| 0.2.0, two runs | 131.2, 137.7 | 109.0, 115.7 | 399, 416 | 175, 191 | 400 to 800 per second, 28 KB |
| Pages sized for the real number of readers, on a grid | 117.2 | 94.8 | 297 | 77 | 1,300 to 1,900 per second, 18 KB |
| Read-ahead at the source | 105.1 | 83.1 | 296 | 75 | 100 to 150 per second, 240 KB |
| Batches aligned to the grid | 100.7 | 78.2 | 268 | 7 | Not sampled |
| The same, as the processes' second large job | 90.8 | 68.8 | 268 | 7 | Not sampled |

Apart from 0.2.0 these are single runs, and the runs of 0.2.0 were before and after the one of 100.7 s. A third alternation was lost with a VM.
The byte counts are solid; the 5 s of the alignment are within the noise.

**The wrong guess was that the disk is the first limit.** 0.2.0 fetched 1.6 times the data. Its writers predicted the readers' batch
count from their own, but readers are also limited by memory, so pages were as large as whole slices. The excess then overflowed
the fetch budget. A writer now extrapolates the stage's size from its output per task. Smaller pages would cost more headers, so the
rest of the excess is removed by alignment: pages start at multiples of a power of two, and so do batches. A batch shrinks by up to half for that,
which gave 4,901 batches in place of 4,000. The last four waves are not aligned, because unequal batches would lengthen the stage's tail.

**Small disk reads are real, but need no owners.** The leader assigns partitions in rising order, so the whole cluster sweeps each run
from start to end, within a window as large as the running batches' input. The kernel misses this pattern, because requests arrive out of order.
(With the VMs' own read-ahead of 8 MiB it did read about 0.5 MB at a time, which hid the problem in the first run.) `ReadAhead` loads
each block of 256 KiB when its first slice is requested. Owners would break the sweep, since each reads another part of the run, and
regrouping would write and read every byte a second time: 80 s of disk time here in place of 40.

The job takes 2.3 to 2.5 times the disks' sequential time of 40 s. These VMs cannot reach that: writing (20 s), plain transfers (39 s) and
the reading tasks (7 s) add up to 66 s, and the job takes 1.4 to 1.5 times that. The reading stage is bound by the core, of which
about two thirds go to the kernel, the tunnel and the hypervisor. No single method had more than 6% of the samples.

## Experiment 2: throughput per worker without stores

The main job from `print-generated-job.sh`, 5 million simple clicks per worker, heaps of 1,500 MiB. The versions alternated five times;
these are the last three runs of each, after compilation had settled.

| Workers | 0.2.0 s | This build s |
| --- | --- | --- |
| 10 | 21.2, 18.4, 20.3 | 22.1, 21.0, 21.3 |
| 99, with the data of 100 | 29.9, 29.7, 29.9 | 32.0, 31.9, 31.0 |
| Throughput per worker at 99, by medians | 69% | 67% |

**This build is 5 to 7% slower, and scales no better.** It shuffles 21 GB in each wide stage where 0.2.0 shuffles 15 GB: generated
input cannot be materialized late, and the pattern codec stored these synthetic URLs in more bytes than the digit codec that it replaced. The build
predates the preference for zstd over large patterns on slow links, and the break-even rule of recovery; neither was measured here.
It had lasting connections, and the minimum request size of the next table.

Variants on 100 workers, single runs in the same processes. The unchanged build took 34.3 s before them and 30.5 s between them:

| Variant | Batches of the four reading stages | Job s | Reading stages s |
| --- | --- | --- | --- |
| Unchanged | 1,967 | 30.5 | 20.6 |
| Twice the smallest batch size, in all stages | 1,246 | 31.2 | 20.0 |
| Four times: about two fetches per worker and stage | 719 | 30.4 | 18.4 |
| First batches of 70% of a worker's share in place of 50% | 1,638 | 29.5 | 19.7 |
| No `sendfile`; buffers of 240 KiB to send and 64 KiB to receive | 1,971 | 30.1 | 20.5 |
| 4 concurrent requests in place of 25 | 1,966 | 30.7 | 21.0 |
| Twice the smallest batch size, those buffers and 4 requests | 1,247 | 28.8 | 18.0 |

For a one-core worker, few large batches are the same as one fetch per worker and wave. They save at most a tenth of the reading
stages, and lose it again in the scan's tail. So a rule was built for reading stages only: at least 512 KiB per request. In the alternating
runs it cut their batches from 1,910 to 1,135, but the join, which reads the same bytes in both versions, took 4.6 to 4.9 s against
4.8 to 4.9 s. It was removed, like the other variants. It may matter at 1,000 workers, where batches already form one or two waves.

The time goes elsewhere. A sampled VM of median speed was idle for about 30% of the job, at the ends of stages and while its fetches
waited. The likely cause is that every batch needs bytes from the slowest VM, whose core also runs its own batches; 100 VMs have a slower worst case
than 10. Its plain transfers and tasks alone would take an estimated 6.6 s of the last stage's 7.5 s.

## Lasting connections

A worker closed its connections whenever it had no job. It now keeps them for three idle minutes, below the time after which cloud networks
forget a flow. This saves one handshake per peer and job. Its gain was not measured by itself, and is below the noise at 100 workers.

## Not built or measured

| Item | State |
| --- | --- |
| Owner prefetch, two-level routing | Built later: see [owners and prefetch](owner-prefetch.md) |
| Netty, overlapping the store's transfers | Not tried in these experiments |
| 1,000 workers, workers of 8 cores, realistic data, stores, Spark, doubling the workers | Not run |
| One idle machine | Only timed under load: 40 million simple clicks on 2 x 2 cores took 78.6, 72.4 and 72.8 CPU s, alternating with 82.8, 76.3 and 72.6 without the page grid, read-ahead and alignment |
| Spilled input at 30 TB | By arithmetic, the floor of 16 KiB per slice makes batches of about 640 MB, over twice the fetch budget of a slot with 4 GiB. That input spills, and is read back a page at a time |
