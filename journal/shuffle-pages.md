# Page sizes, repeated keys, and the middle stages' CPU time

## Problem

On 400 workers the stages before the last took 2.9 task CPU s per worker. The shuffle's writer and its reader each had a quarter of that, the Parquet scan an eighth, and no operator more than a tenth.
The first shuffle had 81 MB per worker. A byte per row costs that cluster about 23 ns per row, so five bytes cost as much as the whole writer.

A writer sized its pages for as many readers as its own batch's share of the stage suggested, and counted only a page's bytes. That gave pages of 20 rows with 75 bytes of overhead.

## Method

One machine has too few runs and readers, so trial builds overrode `RunGeometry`. Two builds ran simultaneously on four cores of a loaded machine, each as two workers of one core, on 7 million generated clicks.
Figures are means of the second to fourth job, as task CPU s or as profiled ms per job. Equal runs differ by about 5%.

| Regime | Emulation |
| --- | --- |
| The cluster's writer | 1,600 readers, and 2,000 to 60,000 partitions |
| The cluster's reader | 600 partitions, 1,700 runs of 4,096 rows, and 14 readers |
| 30 TB | 2 partitions of 3.4 million rows, and 2.5 GiB of heap per core |

## Changes

| Change | Its own gain |
| --- | --- |
| A string that occurs earlier in its page is a reference. With it, constant and random words skip the search for their range | First shuffle 299 to 277 MB; the CPU time did not change |
| A page's overhead counts four times, for its CPU time | First shuffle 277 to 266 MB, the others 121 to 110; all stages but the last 8.7 to 7.3 s |
| A partition beyond the target size has its own pages of 96 KiB | With 2,000 partitions: first shuffle 277 to 269 MB, exceptions 42 to 39; 7.45 to 7.12 s |
| Owners' ranges end where pages end | Not measured. By arithmetic it saves fetching 7 of 150 partitions twice |
| A short batch has the pages of the stage's longest | Not measured on a job; in the test, over 3% of its bytes |
| A run's next page is opened when it is read, not when the previous one ends; equal headers are compared, not hashed | The deduplication's reader 564 to 491 ms |
| A decoded group is sorted while it is in the cache | Its gathers 204 to 153 ms |
| Nullable values move by the set bits of their bitmap | Opening and reading them 154 to 82 ms, writing 36 to 16 |
| A run starts with the previous run's pattern, if a sample matches | Dictionaries and pattern search 71 to 36 ms |
| Packed strings of a fixed length are hashed from words, without storing their text | Hashing after the scans 351 to 245 ms |
| TopN keeps strings packed until it meets a tie | 115 to 70 ms |
| Signatures are parsed once, digest keys are derived on demand, and numbers are digested in one loop | The digest 151 to 139 ms; parsing had taken about 30 ms |
| A task's buffer may take five eighths of the budget, and the mark releases the pages that it emits | Partitions of 3.4 million rows: 185 MB of spill to none, and that stage 2.17 to 1.68 s |

Hashes, partitions and fingerprints are unchanged.

**The main wrong guess was that repeated visitors would save 3 bytes per row on the cluster too.** A run has 6% of the small input's month, and meets a third of its visitors again.
Of 700 million clicks it has half an hour. There the first shuffle fell only from 81.0 to 77.1 MB per worker, with the first two changes and those to the owners and short batches.

## What did not help

| Attempt | Result |
| --- | --- |
| A loop over all rows, with `BitSet.get` and a conditional expression, for columns with many NULLs | Reading 71 ms against 71; writing 54 against 18. Removed |
| An array of ids for small keys in the Parquet writer's dictionary | 432 ms against 430 on simple data. The cache misses of the visitors' table dominate. Removed |

## Simple data

The job takes 1.05 times the CPU time of release 0.3.0, not 1.0: 12 million clicks on a warm worker of two cores, two simultaneous series of four jobs, 12.3 s against 11.6.

| Stage | 0.3.0 | Now | Cause |
| --- | --- | --- | --- |
| Scan | 3.0 | 3.05 | |
| Deduplication | 2.4 | 2.0 | URLs stay packed |
| Join | 0.85 | 1.0 | The [as-of join](as-of-join.md) evaluates the few pairs, and then joins the selected rows again |
| Last | 2.85 | 3.45 | It formats the URLs, 0.2 s. The [portable encodings](portable-parquet-encodings.md) compress plain timestamps and costs, and need a dictionary for the campaign |

## What stands in the way

| Limit | Evidence |
| --- | --- |
| The first shuffle has about 45 bytes per row on 400 workers | By arithmetic, two random identifiers take 31, the digest 5.6, and the timestamp and the row id 5.3 |
| Spread rows carry their frequent key as text | A tenth of the rows or more, and too few per page to repeat. The key's index in the broadcast would save about 1.5 bytes per row |
| The writer takes about 200 ns per row | No part has more than an eighth: two moves of each word, parsing, packing, and the kernel's page cache |
| A large partition misses the CPU cache | The deduplication takes 1.4 times as long with 3.4 million rows per task as with 24,000 |
