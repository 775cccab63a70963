# Vectorized loops in the shuffle

## Problem

On simple data the main job was 6 to 21% slower than in 0.2.0, and shuffled 9.1 GB in place of 6.6. On realistic data its three narrow
shuffles took 30 CPU s against an estimated floor of 12.

Unless stated, figures are CPU seconds in one profile of two workers with two cores each, on a machine that other work kept fully loaded.
The input is a third of the 100 million simple clicks, or a third of the files of the 26 million realistic ones. Equal runs differ by 10% in
total, so a change is judged by the methods that it touches.

| Simple data | 0.2.0 | Before |
| --- | --- | --- |
| Bytes of the first shuffle, MB | 1,103 | 1,570 |
| Writing and transfer | 10.0 | 16.7 |
| Decoding | 3.1 | 3.8 |
| JIT compilers | 7.1 | 7.7 |

So the codec was the main cause. The text after a number of varying length shifted, which made its bits variable, and each URL took five more words
to pack. Page sizes and alignment did not appear in the profile, also with 20,000 partitions. The realistic profile had a second surprise: 3.6 s of the
whole job went to `BitSet` calls for the outer join's columns, which are NULL in at least 95% of the rows.

## What a loop costs

One word of eight hexadecimal digits, in the cache, in ns:

| Loop | Pack and verify | Unpack |
| --- | --- | --- |
| One loop, with a mask per row (the old code) | 6.6 | 2.6 |
| One loop, with the length checked once per string | 3.8 | |
| Three loops: load (0.6), arithmetic (0.4), `Long.compress` (0.5) | 1.4 | 1.3 |

A scalar instruction costs about 0.15 ns here, and C2 vectorizes a loop only if it has nothing but arithmetic on arrays at one index. An earlier attempt had
moved constants into locals and gained nothing, because the instruction count stayed the same.

## Changes

| Change | Its own gain |
| --- | --- |
| A pattern is a list of parts: up to eight bytes of text, or a number of any length up to 16 digits. Each is converted in split loops | Simple: 1,570 to 1,131 MB, and writing 14.0 to 9.3 s. Realistic: writing 5.7 to 5.0 s, decoding 2.4 to 2.1 s |
| A NULL has no stored number and no fields. Nulls are sorted by the rarer flag, and read by ranges | Realistic: the last shuffle 53 to 33 MB, and its stage 2.4 to 1.7 s |
| Digits are stored first digit lowest, so no shift depends on a length and the loops vectorize | Simple: the parts' loops 1.36 to 0.95 s, in simultaneous runs |
| A nondeterministic stage hashes no values for its fingerprint. A random seed keeps it from ever comparing as equal | Simple: hashing 1.8 to 1.1 s, in simultaneous runs |

A digit takes four bits, where 0.2.0 converted numbers to binary. That costs 2% more bytes on simple data, but needs no multiplication, and takes 16 digits in place of 7.

With the first two changes and the planner's deduplication by digest, the realistic job's shuffles took 5.4 s (writing 3.1, decoding 1.3, transfer 1.0), where they had taken 9.4.

## Against 0.2.0

Commit `a2636ec8`, before the fingerprint change, on an idle machine: 100 million simple clicks, 16 cores, alternating runs with verified output.
It includes other changes to the scan, the writer and the transport. It shuffles 6.73 GB against 6.59.

| Option | 0.2.0, wall s | Now | Ratio of medians | The ratio before |
| --- | --- | --- | --- | --- |
| None | 11.52, 8.71, 9.52 | 10.53, 10.48, 10.18 | 1.10 | 1.06 |
| `--set shuffle.partitions=60000` | 11.56, 10.49, 10.88 | 11.44, 12.09, 11.04 | 1.05 | 1.21 |
| `--memory-per-core 512` | 10.04, 10.57, 10.36 | 9.75, 10.29, 9.95 | 0.96 | 1.17 |

All nine runs together take 2% longer. That is within the spread of 0.2.0, so the runs show neither a regression nor its absence. What remains in the profile is
compilation, about 0.25 s more per JVM, and patterns, about 0.4 s per third of the input.

TPC-H at scale factor 2 on four loaded cores had geometric means of 0.58 and 0.50 s before these changes, and 0.54 and 0.52 s after them, in alternating runs.

## What did not help

| Attempt | Result |
| --- | --- |
| Narrow columns share 64-bit words in the writer's buffer, which halves the sorted sequences (commit `78604654`, reverted) | 2.42 and 2.40 s against 2.59 and 2.31 s in simultaneous runs. The sort is bound by bytes, not by values |
| The same with 64 buckets | The sequences took 2.26 s against 1.70 s: four times as many span headers |
| Training the start-up cache with tier 3 thresholds 10 or 50 times higher, so that fewer cold methods are compiled at start | C1 fell from 3.9 to 2.6 and 2.8 s, and the interpreter rose from 3.4 to 5.1 and 5.5 s |

## Not built

| Idea | Why not |
| --- | --- |
| A packed column type that survives a stage | It was estimated at 8 s while a word cost 6.6 ns. At 1.4 ns, packing the identifiers again takes under 1 s, and the deduplication no longer carries them |
| Carrying a value's hash through the shuffle | It adds 8 bytes to an identifier of 16, and a byte costs about 2 ns to write and transfer. Within a stage, the partitioner and the fingerprint already share hashes |
| Scattering directly to few partitions, or no sort for ordered rows | Both passes of the sort now take 0.6 s of the realistic job's 60 |
| Shared memory between the workers of a machine | All transfer is 1.0 s of those 60, and a cluster has one worker per machine |
| More shapes in the start-up cache's training | A worker compiles about 220 of its 5,400 C1 methods with profiling, which is how an untrained method starts |
