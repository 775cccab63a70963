# The shuffle layout

## Problem

One layout has to serve 1 to 60,000 partitions and 1 to 1,000 workers. At the top of that range a task of the main
job has 1,700 rows, so a (producer task, partition) pair holds 0.03 rows. Even a (batch, partition) pair holds only
8 to 16. Anything that costs a header, an allocation or a request per pair costs more than the data. Bytes matter
too: a one-core VM spends its core on moving 100 to 150 MB/s.

## Prior art

| System | Unit of storage and of reading | Why not here |
| --- | --- | --- |
| Spark | One file per map task; one block, compressed alone, per partition | 3.6 billion blocks, each too small to compress |
| Magnet, Riffle | Blocks merged afterwards | A second write, and merged data can come from a rejected attempt (F18) |
| Celeborn, Uniffle | Blocks pushed to a server per partition | Another service; lost or repeated pushes (F19 to F21) |
| Trino's fault-tolerant mode | Files in an object store | Advises at most 50 partitions |

All of them treat a block as opaque bytes, so a consumer fetches every column. The second reader of the salted
clicks needs 2.1 of their 3.2 GB.

## Options considered

These were compared on paper; only the last was built.

1. **One page per partition.** Page and column headers take about 80 bytes, against 260 bytes of data for 8 rows.
2. **Scatter into a few hundred page buffers, and let the reader sort on a partition column.** The writer is
   cache-friendly, but the reader must decode a whole group of partitions before it emits the first, and copy each
   value twice. A group that exceeds memory needs a second mechanism.
3. **One byte range per column of a run.** Projection needs no copy, but a checkpoint read takes a request per column.
4. **Sort each run exactly, in pages that span partitions, with encodings that decode any row range.**

In option 4 the reader keeps a cursor in each run, and decodes the 8 rows that a run has of a partition directly into
the output column. There is no sort and no second copy, and it needs one page per run, so a partition of any size
streams. The cost per (run, partition) is one short loop per column. This rules out delta encoding and
whole-page compression for numbers; the main job's are random, so it loses nothing.

The writer sorts one column at a time into a reused array. The feared cache misses of scattering to 60,000
partitions did not appear: `ShuffleBenchmark` wrote a row in 181 ns at 2,000 partitions and in 180 ns at 60,000.
Reading took 53 and 83 ns. In the whole job, 60,000 partitions cost 1.14 times the CPU time of the default (one run each).

## Page size

A reader fetches whole pages, so it wastes about one page per run. The writer predicts the number of reading batches
from its own share of its stage, and aims for 16 pages per reader. Click rows over loopback, 60,000 partitions:

| Batches on each side | Rows per batch | Stored bytes per row | Fetched | Read time per slice |
| --- | --- | --- | --- | --- |
| 100 | 1,000,000 | 32.8 | 34.7 | 804 µs |
| 1,000 | 2,000,000 | 33.1 | 34.8 | 253 µs |
| 4,000 | 500,000 | 34.0 | 45.7 | 61 µs |
| 4,000 | 50,000 | 34.7 | 166.1 | 54 µs |

Each slice also carries its run's header, which is not counted here. The fixed cost of about 50 µs per slice is why the
scheduler keeps the number of batches near the square root of the data size.

## Run length

The first version used runs of a million rows, on the theory that fewer runs are cheaper to read. Profiles of the main
job on 100 million clicks said otherwise. The machine's load varied, so times are relative to the operators' time in the same run:

| Rows per run | Write | Decode | Garbage collection | Sum |
| --- | --- | --- | --- | --- |
| 1,048,576 | 2.04 | 0.65 | 0.89 | 3.58 |
| 524,288 | 1.47 | 0.72 | 0.55 | 2.74 |
| 262,144 | 1.45 | 0.83 | 0.40 | 2.68 |

These are single runs, and the middle one had transparent huge pages off. Much of the difference is the first touch of
memory, which took 1.0 to 1.4 CPU seconds per GB on this VM, against 0.15 for memory that had just been freed. Runs then had half a
million rows, and more only with many partitions or readers. With a [smaller buffer](shuffle-memory-traffic.md), a million is faster again.

## What did not help

| Attempt | Result |
| --- | --- |
| File writes aligned to 512 KiB, for large page cache entries | The share of the write call rose from 7% to 12% |
| Separate decoding loops for constants and 64-bit values | No change: the loop waits for memory |
| Verifying a page when the cursor opens it, as a sequential prefetch | Decoding fell by 3%, within noise |
| Promoting survivors at once (`-XX:+AlwaysTenure`) | 23 and 36 s of collection time, against 14 with a tenuring threshold of 1; the young generations differed too |
| A young generation of 900 MB per worker | Looked like a large gain on the shared machine. On a quiet one: 175, 182 and 188 CPU seconds against 174, 182 and 184 |
| Higher thresholds for the optimizing compiler, on top of the inlining limits | Also looked like a gain. On a quiet machine: 188, 191 and 208 CPU seconds |

## Distance to the roofline

The main job writes 190 million large rows (6.4 GB) and reads 285 million (8.5 GB). A row passes through memory about five times
on each side, which at 10 GB/s per core would take about 15 s in all. Measured on a fully loaded machine, with two threads per core:

| Step | CPU seconds | Largest parts |
| --- | --- | --- |
| Write | 36 to 45 | String compression 14, sorting 5 to 9, packing 4, file writes 3 |
| Decode | 18 to 20 | Unpacking 7, strings 4 |
| Serve and fetch | 9 to 10 | Kernel copies |

String compression is the largest gap, and is bound by instructions and mispredicted branches: see
[shuffle-strings.md](shuffle-strings.md). It saves 7 GB, which a network would charge about 70 s for.
