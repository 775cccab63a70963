# Shuffle memory that does not grow with the shuffle

## Problem

More readers call for smaller pages, down to 512 bytes, and each page had 32 bytes of index. An index could only be loaded whole, and readers kept those of checkpoints until the job ended.
Every batch also has a slice of every run, with a cursor for each column. Neither was in a budget, and more workers helped with neither ([bugs](bugs/memory)).

At 30 TB the first shuffle has 11 TB in about 30,000 segments of 7.7 million rows. With 4 GiB per core that makes about 105,000 runs, and a batch reads one or two of the 60,000 partitions: 36 rows of each from each run.

## The index

| Option | Result |
| --- | --- |
| Whole indexes in a bounded cache | Not built. A miss reads about 1 MB for a slice of 2 KB, and a cyclic visit of all segments always misses |
| One entry per 32 KB, and a scan of the pages' directories | Not built. The source would parse pages that it now only copies |
| **Blocks of 128 pages, a root, and one LRU cache** | A miss reads about 1 KB. Each block repeats its run's header, so a slice needs nothing else |

Blocks alone would add a request for each run of a small checkpoint. So the writer holds the last 128 KiB of blocks back, and the reader gets them with the root: two requests, as before.

## The reader

| Option | Result |
| --- | --- |
| Encode groups of slices again as longer runs | Not built. The runs are limited by the writer's memory, so a large input needs several levels |
| **Decode passes into a file, by partition** | Needs one offset per pass. Used for more than four partitions |
| **Pass over the slices again for each partition** | Needs no file, but opens the earlier partitions' pages again. Used for up to four |

CPU ns per row on 52,500 runs, from `WorkerShare read 15000`. Each column is one run, on one core, at the same time as the others. It includes the reads of the files.

| Partitions per batch | One merge | Rescan, passes of 1 MB | Rescan, 300 KB | File |
| --- | --- | --- | --- | --- |
| 1 | 343 | 303 | 266 | 363 |
| 2 | 242 | 208 | 230 | 265 |
| 4 | 191 | 218 | 188 | 232 |
| 8, with spilled input | 228 | 535 | 425 | 312 |

I expected passes only to cost time. But a merge of that many slices misses the CPU cache at every visit, and its cursors survive collections. So one or two partitions are rescanned even where all cursors fit.
The first version used the file for two partitions, and would have written the whole first shuffle once more at 30 TB.

A batch took each page from a prefetch as its own extent, whose objects are a fifth of a small page. Adjacent pages are now joined.

## One slot's share of 30 TB

`WorkerShare` has the heap and the budgets of one slot with 4 GiB, and checks each partition's sum of ids. What was scaled:

- It is one of a worker's 16 slots, in one process, without a network or a prefetch. Rows have 33 bytes, not 48.
- `serve` writes whole segments with 60,000 partitions, and reads every partition from the files. Then the files are lost, and it reads all again from checkpoints on a local store. A slot's share is 5 segments.
- `read` has all 30,000 segments and 105,000 runs, with slices and pages of their real size, but only 8 of the 60,000 partitions. Its files are small, so they do not have the real indexes.

| Live heap outside the budgets, MB | 0.4.0: a tenth | Whole | Now: a tenth | Whole |
| --- | --- | --- | --- | --- |
| `serve 1` and `serve 10`, after the loss | 14 | 123 | 2 | 4 |
| `read 3000` and `read 30000`, one partition | 25 | 239 | 2 | 3 |

Soft references were cleared, which leaves out pooled buffers, and in 0.4.0 the indexes of local files. The segment list is not part of the second row.

| CPU ns per row | 0.4.0 | Now |
| --- | --- | --- |
| `serve 5`, files; checkpoints (one run) | 446; 457 | 488; 365 |
| `serve 10` (one run) | 225; 218 | 223; 213 |
| `read 30000`, batches of 1 | 748, 773, 759 | 309, 331, 327 |
| Batches of 2 | 626, 685, 665 | 241, 240, 258 |
| Batches of 8, with spilled input | 757, 924, 835 | 350, 361, 351 |

The last run of each row was simultaneous on other cores. The new figures include this release's other changes to the encodings.

On real workers with 128 MiB, the `GROUP BY` of `limits-2` had a whole live heap of 22 to 38 MB with a shuffle of 333 MiB, and 34 to 50 MB with 3,452 MiB: four histograms each, budgets included.

## The main job

`many_workers.py` with 16 workers, 4 million clicks and 60,000 partitions compared 0.4.0 with a build that has only the new index and readers. All outputs were verified.

| CPU s of the last job | 0.4.0 | New |
| --- | --- | --- |
| One after the other, on a loaded machine | 26.1, 23.5, 27.9, 20.2 | 27.8, 28.0, 26.0, 23.7 |
| At the same time, on swapped cores | 25.6, 25.3, 26.9, 26.1 | 26.8, 24.3, 23.5, 27.8 |

The difference is within the noise. On 100 machines the index's code had 0.07% of a worker's samples before, and 0.27% after. In a local profile, a fifth of it was the generated `hashCode` of the cache's key, which is now written out.

`bin/fault-test` passed 27 jobs with 18 faults on a build that forced all of this: blocks of 3 pages, a tail of 500 bytes, no cache, and passes of one or two slices. `bin/fault-test --minimal-shuffle-limits` now forces nearly the same limits, through a system property of the workers, and `FaultHarnessTest` runs it. The differential tests do not use the shuffle's files.

## What remains

- About 300 bytes per slice are charged, but cannot spill: 30 MB per batch at 30 TB. The segment list and `ReadAhead`, with 32 KB per GB, are outside the budgets.
- A slice of 36 rows still costs several microseconds, so a row costs 240 to 330 ns at 30 TB, against 53 in the long slices of [shuffle-layout](shuffle-layout.md). In the profile, half of that is the source's `open`, `pread` and copy, and half the opening and decoding of pages.
  Only fewer, longer runs change that. A run is limited by the writer's 12% of the heap, and by `MAX_SCAN_BYTES`.
