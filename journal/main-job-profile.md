# Where the main job's time goes

## Problem

The job keeps all 16 cores busy, so only less CPU time shortens it. The targets are five times Spark's speed
and three times Comet's. Side by side, the medians of three rounds were 4.7 and 2.97. Lineal's own runs
took 11.7 to 14.4 s, a spread larger than the miss.

## Profile

100 million clicks, four workers, all processes sampled, on a loaded machine (222 CPU s):

| Part | CPU s | Largest items |
| --- | --- | --- |
| Shuffle | 60 | URL compression and decompression 17, sorting numbers by partition 6, unpacking them 6 |
| Parquet | 42 | zstd compression 12, decompression 9, the dictionary of longs 4 |
| JIT compilers | 32 | See `jit-compilation.md` |
| Operators | 30 | Gathers 6, hashing 6, hash table probes 4 |
| Garbage collection | 22 | Copying byte arrays into memory that is touched for the first time |

## What did not help

- **The size of the young generation**, from a third to a fifteenth of the heap, and a pre-touched heap:
  see `operator-memory.md`. Collection time varied from 14 to 32 s between equal runs on the loaded machine,
  which at first looked like an effect of these options.
- **A smaller heap, so that touched memory is reused.** With 2 GiB per worker, collection took 35 s, against
  23 s with 8 GiB in the next run.
- **A tenuring threshold of 1:** 7.4 s of collection against 7.2 s, on one worker's share of the job.

## What remains

The same job in one process took 158 and 161 CPU s, against 181 to 196 in four, because it compiles each
method once and moves nothing through sockets.
[shuffle-memory-traffic.md](shuffle-memory-traffic.md) has the later work on the shuffle.

## The second pass

Four areas were optimized separately, and each entry has its changes' own gains: [the shuffle and operators](shuffle-memory-traffic.md), about 20 CPU s;
[the collector](garbage-collection.md), 6 to 15 s; [the Parquet writer](parquet-codec.md), an estimated 5 s; and [the JIT thresholds](jit-compilation.md), 1 to 5%.
Together they took the job from 197 to 150 CPU s, and from 4.7 to 6.0 times Spark's speed, in two separate side-by-side series.

## A suspected regression

Six rounds beside the peers gave a median of 11.7 s at a2d5a08, where an earlier series had given 10.1 s. The limits on page sizes, the range
join and new compiler thresholds were suspects. But in nine alternating pairs, bf48dcc took 10.0 to 11.7 s (median 10.8) and bef28c1 9.1 to 12.3 s
(median 10.5). So the code had not slowed; the baseline itself varied from 13.6 to 18.1 s on that host. The slower rounds are the published ones.
