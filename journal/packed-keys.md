# Packed strings and key filters

All figures come from a VM with a load average of 40 to 160 on 32 cores, where equal runs differ by 30%. Two builds therefore ran **simultaneously** on four cores,
each as one warm worker of two cores. Compare only within a row or column pair. The input is a third of the 26 million realistic clicks (8.4 million valid rows) with short
URLs, and the plan is the one with [exception rows](exception-rows.md). Times are task CPU s.

## Problem

Shuffle encoding, decoding, hashing and the operators of all stages but the last took about 35 CPU s of the main job, and a hand-written plan under 10.
On the third of the input they took 10.9 s, and no method had more than a tenth of that:

| Part | CPU s |
| --- | --- |
| Encoding strings | 1.6 |
| Hashing strings, six times per row | 1.35 |
| Filters | 0.75 |
| Encoding numbers, and sorting runs | 0.65 |
| Decoding strings | 0.65 |
| Finding duplicates | 0.4 |

Two measurements bounded what any layout could gain. With `BIGINT` ids those stages took about half the time. And the path allocated 628 bytes per row,
of which 103 were decoded text and 122 were gathered numbers, mostly for Boolean conditions. A small allocation showed in the profile at about 1 ns per byte.

## Layout

Only the chosen design was built; the others were judged by the profile above.

| Design | Verdict |
| --- | --- |
| The planner replaces a string by numbers, with a pattern from a sample | It needs a sample before planning, an ordering of packed values, and a third column for values that do not match |
| A fourth kind of column beside flat, dictionary and constant | About 70 casts and switches assume that a flat string column has bytes. One that was missed would be a wrong answer or a crash |
| Ship each key's hash through the shuffle | 8 more bytes on a row of 57, at about 2 ns per byte, to save a hash of about 10 ns |
| Hash the packed words | Runs can have different patterns, so both sides of a join and a recomputed task would have to agree on one |
| **A string column that starts packed, and formats itself on first use** | Built. Code that does not know the packed form stays correct |

The hash remains that of the text, which is formatted into the level 1 cache for it. A value is an outlier if and only if it does not match the pattern, so equality needs no text.

A builder stays packed only where its owner asks. A table that builds a column after each page and reads its text would format all earlier rows each time.
For that reason TopN still stores text.

## Changes

| Change | Its own gain |
| --- | --- |
| Packed columns from the reader to the next writer; a join leaves its probe keys' hashes in the column | Find-exceptions stage 4.43 to 3.47; draw and join stages 3.06 to 2.31 |
| One bit per key hash before a join's table; two bits per hash before the deduplication's; conditions on flags in vectorized loops, and before a join's pairs | Find-exceptions stage 4.58 to 3.49, and with `BIGINT` ids 2.55 to 1.93. Not measured separately |
| The scan reuses its string buffers below a broadcast join and a shuffle | First scan 5.11 to 4.53, which the totals below did not confirm |
| The shuffle writer joins pages of up to 192 rows; fewer streams per task | With 20,000 partitions, the stages after the first scan 6.46 to 5.93 |
| Spill files keep the packed form and the hashes | With 4 partitions of 2 million rows, the find-exceptions stage 5.53 to 4.09 |

These are the totals, before (`c6f74c25`) and after (`1311c1eb`): medians of the last two of five rounds, with the new build's output verified. The second commit also has the
verified deduplication and changes to the reader, which affect the first scan and add a step to the find-exceptions stage.

| Identifiers | First scan | Find exceptions | Draw and joins |
| --- | --- | --- | --- |
| Prefixed hexadecimal | 4.92, 5.02 | 4.22, 2.66 | 2.16, 1.91 |
| Hexadecimal and base 64, with 0.5 and 1% in another format | 5.07, 4.89 | 3.80, 2.78 | 2.35, 2.19 |
| UUIDs and `GA1.2.N.N`, at an earlier commit, four rounds | 5.02, 4.85 | 4.23, 2.59 | 2.40, 1.90 |
| `BIGINT` | 2.38, 2.48 | 2.10, 1.55 | 1.11, 1.18 |

On 12 million simple clicks, all stages but the last took 13.8, 13.1, 12.0 and 11.0 before, and 13.6, 12.2, 11.8 and 10.7 after.

**The gap is not closed.** In the profile of the first row, the path fell from 8.1 to 6.4 s, a fifth, where the hand-written plan needs under a third.

| What remains | Evidence |
| --- | --- |
| The shuffle writer | 2.8 s, as before: patterns 0.4, file writes 0.45, and the rest in two passes over each of 11 words per row, packing and copies |
| A partition beyond a slot's memory | With 1.4 million rows and 256 MiB per core, the find-exceptions stage takes 13.2 s (17.4 before). The mark, the buffer and each join spilled the same rows separately. [Subpartitions](subpartitions.md) replace those spills |

## What did not help

| Attempt | Result |
| --- | --- |
| Loops with a constant stride for 64-bit values in the writer's buffer, and no range search for values that are obviously wide | 1.02 s against 0.98 s in their methods. They wait for memory. Removed |

**The wrong guess** was that text causes most of the gap. Packing saved a seventh of these stages' time. The first scan gains nothing from it,
since it must read each identifier for the digest, for the hash and for the pattern, and then move 57 bytes per row through a sort and a file.

## TPC-H

The hash tables were expected to explain the gap to DuckDB. At scale factor 3 on two cores, the 22 queries' tasks took 45 CPU s, and DuckDB at the same time took 44.
Of the 45, zstd had 17, the Parquet reader and file reads 10, the shuffle's format 4.4, and hashing, hash tables and joins together 4.5. The changes above left the total
as it was (45.3 and 45.0). The job as a whole took 55 CPU s, so what remains is outside the operators: per-job and per-stage costs, and idle cores.

## Splitting a join by pairs

A key with 20,000 rows on each side adds under 1 MB to its partition, and 400 million pairs. The leader knows only bytes per partition and rows per stage. It assumes that
the rows above the median partition, in both inputs, have one key, and counts a pair as one byte. A wrong estimate costs repeated reads of the other input, and each part's
share is at least as large as that input. Bytes still cause a split by themselves.

| Join of 2 million rows with 2 million, 1% of each with one key; fresh process, 4 cores | Wall s | CPU s |
| --- | --- | --- |
| Split by bytes | 11.6, 12.2 | 19.4, 19.1 |
| Split by pairs | 7.7, 7.1 | 20.5, 21.3 |

The new build also had the other changes of this page. A key that is frequent on one side, and too rare on the other to double its partition, is still judged by bytes.
