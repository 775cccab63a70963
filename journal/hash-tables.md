# Hash tables

## Problem

DISTINCT, aggregation, joins and TopN all map keys to dense ids. The main job does so about 400
million times, in thousands of small tasks. Figures are ns per input row of `OperatorBenchmark`, which
include the stage's fingerprint and partitioning. Each is the best iteration of a fork; old and new
code ran in three alternating forks on a loaded machine, and all three are given.

## Layout

One table serves all operators. A slot is 4 bytes: the hash bits that the slot index does not use,
above the group id. Keys are stored by column. A page is hashed, probed and compared in separate
passes, and only a row whose tag matched another key takes a per-row path.

## What was tried

| Change | Benchmark | Before | After | Kept |
| --- | --- | --- | --- | --- |
| Split the probe loop into simple loops | `groupByLong` | 9.5, 11.1, 16.1 | 6.3, 6.7, 7.6 | yes |
| | `joinMostlyMissing` | 13.5, 15.2, 18.5 | 10.7, 12.2, 13.5 | |
| | `joinAndTopOne` | 48.6, 49.5, 53.6 | 48.9, 49.1, 55.9 | |
| Cache groups by dictionary id | `groupByDictionaries` | 28.9, 40.4, 41.1 | 3.7, 4.2, 4.7 | yes |
| The same cache for small integers | `groupBySmallInteger` | 8.8, 10.0, 12.0 | 10.6, 10.6, 10.7 | for mixed keys |
| DISTINCT without copying rows | `distinctWideRows` | 98.3, 98.3, 98.7 | 50.8, 55.8, 62.0 | yes |
| Bit set index for dense join keys | `joinSmallInteger` | 10.1, 10.2, 10.4 | 5.4, 5.6, 6.7 | yes |
| String hash without a loop up to 64 bytes | `fingerprint` | 11.2, 11.5, 12.2 | 12.3, 14.3, 16.2 | no |

**The fused probe loop was the wrong guess.** One branch-free loop hashed, loaded the slot, tested the
tag and compacted the collisions. Alone it took 2.2 to 3.4 ns per row. As three loops, two of which C2
vectorizes, the first three steps take 0.11 + 0.32 + 0.07 ns, and the compaction 0.5 ns. A scalar C2
loop costs at least 0.3 ns per element, and a vectorized one 0.1 ns, so more passes are often faster.
A bare OR reduction did not get faster in the same way, and became an early-exit loop.

**DISTINCT.** Copying each row into the table was the largest cost, and is wasted if 98% of the rows are
unique. `RetainedRowSet` keeps the input pages, hashes only the fixed-width columns and compares the few
candidates row by row. It counts those comparisons and gives way to the table above one per eight rows,
so weak columns or many duplicates cost a bounded amount.

Its insertion and comparisons later became separate loops: one without branches that claims first slots, and one per column
over all candidates. In the main job's profile (25 million clicks, simultaneous runs) that took it from 1.66 to 1.43 s, since
the slots had left the cache. With a loop that only loads them first, four further runs gave 1.15 to 1.28 s. A table of half
the size gave 1.34 s against 1.27.

**Sparse outer joins.** If under half of a page's probe rows match, a fixed-width build column is a dictionary of the matched
values and one NULL. Assembling the output fell from 1.31 to 0.41 s in the same runs.

**Dense join keys.** A bit set with a popcount rank needs 1.5 bits per value of the range, where an
array of ids needs 32, so it also covers filtered tables and sparse order keys. Operator time over the
22 TPC-H queries at scale factor 10 fell from 25.2 to 19.3 CPU s.

**Low-cardinality strings beside other keys.** In `distinct_counts.sql` (25 million clicks), comparing
and copying `channel` and `country` were a large part of 19.0 CPU s in the operators. Storing such
columns as codes gave 15.4 s. The dictionary id cache cannot help there, because other keys are wide.

**String copies.** Two 8-byte moves in place of `System.arraycopy` took 3.0 ns against 6.2 ns for
strings of 2 to 9 bytes, but 9.7 ns against 6.7 ns for 1 to 30 bytes, where the length test is
unpredictable. The mean length of each call now decides. Rounding the copy up to 64 bytes gained nothing.

## Distance to the limit

Measured alone in the cache, combining a column into the row hash takes 0.12 ns, a gather 0.43 ns, a
gather into a new array 0.6 to 0.8 ns, and hashing a 44-byte URL 4 to 5 ns. The fingerprint of a click
thus needs about 7 ns, and takes 11 to 12 ns with its input in main memory. In the whole job a gather
takes about 2 ns: immutable columns mean a new array, and so a cache miss, for each result.
