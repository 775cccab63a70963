# Writing partition transforms

## Problem

Only identity partitions could be written, which caused 12 of the 63 failures in a trial of ordinary Spark statements. Sort orders were ignored, and 240,000 partitions never finished.

## Design

- **A projection computes the partition values**, with functions that queries can call too. The planner shuffles and sorts by them like any column, and the writer knows no transform.
- **A sort order always means a global sort.** A file holds the consecutive tasks of a batch, so a sort per task would leave it unsorted, and a file per task would have a few MB.
- **An earlier partition spec** no longer prevents a partial overwrite, unless a file's bounds overlap a replaced partition. Iceberg's dynamic overwrite keeps such a file, and so repeats its rows; we refuse.
- **Format version 1 stays read-only.** It has no sequence numbers, which commits and consistency records use.

`bin/table-differential` now draws transforms, properties and comments, and lets Spark recompute each row's partition. It showed two habits of Spark, which the generator now avoids:
`CREATE OR REPLACE` resets the codec to zstd, and makes its own table unreadable if an earlier transform does not fit a column's new type.
Then 20 new sequences agreed, 8 of them on a REST catalog. Four of those had to be repeated, because Spark's session had ended for an unknown cause.

## Many partitions

Each eviction from the writer summed all columns of all open files. Now one sort selects files until 1/32 of the memory is free.

| One-row partitions, 3 cores at a load of 40 to 120 | 24,000 | 240,000 |
| --- | --- | --- |
| CPU s; wall s | 46; 54 | 231; 172 |
| The same with manifests written by batches | 26; 12 | 198; 179, on cores shared with two other jobs |

Up to half of that is kernel time.

## The main job by `days(click_ts), bucket(16, visitor_id)`

8 million realistic clicks (seed 4417), 526 partitions, 3 cores, fresh JVMs. The load was 25 to 170, so the table gives the CPU time of lookup and write over that of the job's other stages, for each run.

| Arrangement | Relative CPU | Files |
| --- | --- | --- |
| Unpartitioned, before [wider clustering](string-clustering.md#across-pages) | 0.87, 0.84, 0.83 | 40 |
| Shuffle, then sort each task | 1.87, 1.78, 1.89 | 526 |
| Shuffle without the sort | 1.85, 1.89, 1.74 | 526 |
| **That, with encoding decisions shared among a writer's files** | 1.71, 1.74, 1.94, 1.55 | 526, 1.5% larger |
| No shuffle, sort each task (`write.distribution-mode=none`) | 2.02, 1.92, 1.64 | 2,758 |
| Only `bucket(16)`, target of 16 MB: shuffle and sort | 1.54, 1.58, 1.48 | 75 |
| The same with neither | 1.52, 1.57, 1.53 | 631 |
| Only `bucket(4)`, with neither, and with wider clustering | 1.26 | 185 |

**Avoiding the shuffle of wide rows gained nothing**, against our expectation. The probable cause is that a file of 12,000 rows consists of first pages, each of which builds a futile dictionary and is compressed several times as a sample.
With files of 5 MB it does gain, and [routed writes](routed-writes.md) later avoided it for ordered input. Otherwise the planner omits the shuffle only for at most 16 partitions that each get half a target file of uncompressed rows per batch. That needs 12 GiB per slot, which was not measured.

Omitting the sort and sharing the decisions each lowered the write stage relative to the lookup stage, from 1.58 to 1.38 and then to about 1.27. Neither is visible above the noise in the whole job.

With the one-shuffle plan, alternating runs took 37.0, 33.4 and 36.3 s against 26.4, 24.4 and 27.4 s unpartitioned: **1.40, 1.37 and 1.32 times**. The first pair's outputs were verified.
Start-up is part of both, so a running cluster will have a larger ratio.

## Limit

A file ends with its batch, and batches shrink toward the end of a stage. This job's unpartitioned files therefore average 17 MB. They can reach 128 MiB only in larger stages.
