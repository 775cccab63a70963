# Memory traffic in the shuffle

## Problem

The shuffle took 60 of the main job's 197 CPU seconds, and the aim was half of that. Its simplest loops were among its
slowest: sorting a number took 4 ns and unpacking one 3.5 ns, where both take about 1 ns in the cache.

## What the machine charges

Small loops in four simultaneous processes on a shared VM, in ns. The ranges are over the processes' medians.

| Access | Cost |
| --- | --- |
| Copy from main memory, per long | 1.0 to 3.7 |
| Gather into a reused array, and into a new one | 0.5, and 1.3 to 2.0 |
| Unpack 128 values in the cache, per value | 0.9 to 1.5 |
| The same at a random address | 6.1 to 7.4 |
| The same after a loop that loads one byte per cache line | 2.1 to 3.3 |
| Scatter into 4 MB, and into 256 KB, per long | 2.2 to 5.5, and 1.7 to 3.2 |
| Gather a row of 9 longs from 36 MB | 73 to 103 |

The last line ruled out a row-major buffer, which would have replaced nine scatters by one gather.

## Changes

The same binary took 31 to 78 CPU seconds on one worker's share of the job, depending on the host's other load. So
versions of `ShuffleBenchmark` (4,236 partitions, 20 segments) were loaded into one JVM and called alternately, and the
job was profiled in two simultaneous processes. Times are ns per click row; each line is its own comparison.

| Change | Write | Read | In the job's profile, 25 million clicks |
| --- | --- | --- | --- |
| Prefetch each run's values before decoding a page | | 77 to 72 | Unpacking 2.2 to 1.2 s with the prefetch, while unchanged code took 11% less |
| Sort in 16 buckets of partitions, and buffer only the bytes that a page's range needs | 209 to 196 | | Within noise |
| [String patterns](shuffle-strings.md#patterns), measured together with the buckets | 174 to 119 | 72 to 85 | The shuffle, with both changes above: 20.7 to 16.9 s |
| Split digit formatting into loops that C2 vectorizes | | -8% | |
| Pack and unpack two narrow values per word; copy and fill loops | -2% | -3% | |
| Vectorize digit parsing; traverse a pattern as a linked list | -4% | -10% | |
| Prefetch a bucket before sorting it | -2% | | |
| Emit a number that is constant in all runs as a constant column | | | Decoding numbers 1.5 to 1.35 s, and 1.3 to 1.2 s |
| Runs of a million rows, not half a million | | | The shuffle: 16.3, 16.7 and 18.7 s to 16.0, 16.4 and 18.1 s |

On an otherwise idle machine, with 100 million clicks on 4 x 4 cores, the first three changes (`b611f31` to `f1581ac`) took
the job from 199.7, 205.7, 194.7 and 192.9 CPU seconds to 193.7, 196.9, 179.3 and 181.6, in alternating runs. The host
delayed the first two pairs. Shuffled bytes fell from 6.93 to 6.60 GB. The paired loops and the last change to patterns, with the
changes to [DISTINCT and outer joins](hash-tables.md) (`cf18680` to `db9dc4b`), took it from 183.4, 169.9, 158.4 and 157.3 to 169.0,
160.1, 146.9 and 148.9. That is about 20 s in all, where halving the shuffle and the operators would have been 45.

An [earlier prefetch](shuffle-layout.md#what-did-not-help) read a whole page when the cursor opened it, and gained 3%. A page spans
several tasks, so most of it had probably left the cache again before it was decoded.

**The buckets were the wrong guess.** They were expected to halve the cost of sorting, because the target of the scatter fits
in the L2 cache and the buffer shrinks from 80 to about 42 bytes per row. But dividing rows among buckets is itself a gather,
and both loops still take 0.9 to 1.4 ns per value in the cache and 1.2 to 2.2 ns from memory. They were kept for the 6% and the smaller buffer.

## What did not help

| Attempt | Result |
| --- | --- |
| 8, 32 or 64 buckets | Writing changed by +1%, -2% and -3%. At 60,000 partitions, where input pages are small, 32 buckets were 5% slower than 16 |
| One loop per byte width, so that C2 removes the range checks | About -5%, within that run's noise, for eight more loops to compile |
| Prefetching the buffer before appending to it | No change |
| Unpacking a bucket in order and then gathering, in place of the scatter | 2.0 to 2.4 ns per value against 1.7 to 2.2 |
| Pages of 2,048 or 1,024 rows, so that an operator's input stays in the L2 cache | The writer was 12% slower, and nothing else changed |

## Not built

The gains are estimates from the profile, as shares of the job's CPU time.

| Idea | Gain | Why not |
| --- | --- | --- |
| Carry encoded strings through a stage | 1% | The fingerprint needs their bytes, so only the parsing is saved |
| Hand a filter's selection to the writer | 1% | The hashes gather the values anyway, and other consumers would gather them repeatedly |
| Merge narrow columns into one word before sorting | 2% | The layout needs the run's ranges before its first page |
| The Vector API | Unknown | It is an incubator module, and its code is very slow until C2 has compiled it, in workers that start cold |
