# What remains in the last stage

## Problem

After [two](last-stage.md) [passes](last-stage-limits.md), the last stage is still over half of the main job's CPU time, and the job is 1.65 times as fast as Polars against a target of 2.
This pass looked for work that need not be done at all.

## Method

An Intel Xeon VM (Ice Lake) at a load of 40 to 85 on 32 threads. Simultaneous runs differed by 10% even relative to libzstd, so no effect under about 2% of the stage could be confirmed in the job.

## Roofline

Shares of the stage's profile samples, without the thread that writes the files, which adds 7%. One warm worker of 4 cores.

| Part | Strings, 26 million | `BIGINT` ids, 4 million | Written by Spark, 4 million |
| --- | --- | --- | --- |
| libzstd compression, nearly all for URLs | 25% | 26% | 26% |
| Compression without a search | 4% | 1% | 4% |
| Decompression | 29% | 28% | 20% |
| Three passes over the strings: the reader's copy, prefix hashes, the gather | 15% | 13% | 14% |
| File reads, page copies, checksums | 6% | 6% | 7% |
| Levels, dictionaries, bounds, selections, exceptions, duplicates | 21% | 26% | 29% |

The codecs and the file reads, two thirds of the stage, are its floor with this input and output. On the idle machine that is about 30 of the job's 92 CPU s.
Twice Polars' speed needs 16 CPU s less, which is all of the rest of the stage. **No single item of that rest has more than 3%, except the gather with 10%.**

## Changes

| Change | Its own gain |
| --- | --- |
| [The tasks of large pages start first](lookup-order.md) | 0 to 7% of the stage's wall time, depending on the order of the files |
| [An initial heap for the cores](garbage-collection.md#the-initial-heap-of-a-job-in-the-commands-process) in `lineal run` without workers | 14% of that job's CPU time, from one pair of runs |
| [No compile patterns](cold-start.md#compile-patterns) in local jobs | 22% of a cold job on 100,000 clicks, and 4% on 4 million |
| The buffer of an enlarged page gets its size from the footer, where it grew by halves for each file of each batch | 0.4% of the stage, and 1.2% on 4 million `BIGINT` clicks, by the removed profile samples |

Output bytes are unchanged.

## What did not pay

- **Passing pages through.** One row in 20 is invalid or a duplicate, so every page changes. Copied chunks with delete files would leave those rows in the table's files, and lose the clustering.
  Dictionary ids already survive from the reader to the writer.
- **A gather without branches.** Alone, in ns per value, with the source evicted from the cache and 256 KiB pages:

  | Copy | URL | Identifier of 36 bytes |
  | --- | --- | --- |
  | One `arraycopy` per value | 74 | 39 |
  | The same number of words for each value | | 23 |
  | A list of 64-byte pieces | 83 | 26 |
  | After touching each line of the next 128 values | 74 | 34 |
  | Scattering the whole column in source order | 90 | 25 |

  The word copy was built. In the job the gather then took 0.30 and 0.37 of libzstd's compression time, against 0.31, so it was removed.
- **Reading local row groups through windows** of 1 MiB, to keep them in the cache: 0.38 against 0.31 and 0.37 in the same unit.
- **Decompressing into the column's buffer** was not built. It would save two copies, about 5% of the stage, but libzstd keeps pointers into its window between calls, which a heap array does not permit.

## Fresh processes

With four workers, 1.1 to 1.4 s passed on the loaded machine before the scan started: 0.6 to 0.7 s of cold planning, and 0.5 s for the workers' first batches. Each JVM then compiles on its own.
One JVM, which is the default of `lineal run`, spends 10% of its samples in the compilers. [Other training of the cache](cold-start.md#compile-patterns) gained nothing.

## A loss on smaller inputs

A page with more than 1/32 of a scan is divided among tasks, and each batch that uses a part of it decompresses all of it. With 26 million clicks no page is that large.
With 7 million on 3 slots, this was 18% of the stage. The limit should depend on the number of slots, which the reader does not know. It was not changed.
