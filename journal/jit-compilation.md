# JIT compilation in fresh workers

## Problem

A profile of one worker's share of the main job (25 million clicks, 4 cores, fresh JVM, start-up
cache on) put 14 to 15.5 of 48 CPU seconds in the compiler threads: more than the shuffle, and three
times the operators. The compilation log showed why. C2 spent 1.15 s on `ParquetReader.readRows`,
0.49 s on `PairCursor.applyResidual` and 0.34 s on a lambda that only calls `readPage`. These methods
run once per page. C2 inlines the per-row loops below them and optimizes each loop again, although
it has already compiled it twice, once on the stack and once on its own.

## Options

One run each, on a machine that other work also loaded. Total CPU time varied by 15% between equal
runs, so the table gives the compiler threads' time, which varied by 5%.

| Options | Compiler CPU s |
| --- | --- |
| Defaults (three runs) | 15.5, 15.5, 15.5 |
| `FreqInlineSize=100` | 9.6 |
| `InlineSmallCode=500` | 10.8 |
| **Both** (two runs) | **7.3, 7.8** |
| `FreqInlineSize=150`, `InlineSmallCode=1000` | 9.1 |
| `FreqInlineSize=60`, `InlineSmallCode=700` | 7.3 |
| `MaxInlineLevel=4` | 12.7 |
| `Tier4InvocationThreshold=100000` | 13.4 |
| No on-stack replacement | 12.9, but 8 s more in interpreted frames |
| `LoopUnrollLimit=20` | 15.5 |
| No escape analysis | 14.3 |
| No replay of the start-up cache's profiles | 15.8 |
| Six compiler threads | 17.2 |

On top of both limits, none of these moved the compiler's time out of 7.0 to 8.3 s: higher tier 4
thresholds, no loop predication, no unswitching, no range check elimination, unrolling by at most 4,
no uncommon traps. The guess that loop optimizations were the cost was wrong; it is the size of the
compilation units.

## Decision

`bin/lineal` sets both limits. The time outside the compiler did not rise: shuffle, format and
operators took 30.9 s with the defaults and 28.5 s with the limits, in simultaneous runs. Warm kernels,
best of four JMH forks in ns per row, defaults against limits: `joinAndTopOne` 39.9 and 39.6,
`sortString` 76.3 and 79.2, `groupByString` 55.3 and 50.4.

The limits suit this code because its loops call only very small methods. A method that a per-row
loop calls should stay under 100 bytes of bytecode.

A second finding misled at first: 10 s of samples had a C1 or interpreted frame on top. About half
were native zstd calls, whose Java callers run too rarely to reach C2.

Tier 4 thresholds of 100,000 invocations were tried again with the cache trained under them. They saved
1.4 s of compilation per worker and added about 2.5 s in C1 code, so they were not set then.

## Compilation thresholds

With the start-up cache, a worker compiles about 5,000 methods with C1 and 1,100 with C2. Fewer than 100 are deoptimized, and no
method takes more than 3% of C2's time. The cache replays its training run: a method that was compiled there is compiled at its first
calls, without profiling. A quarter of C2's time goes to on-stack copies of loops that it also compiles normally, and a third to libraries.

The loaded machine's speed varied by a factor of two, so the table gives profile samples per 100 samples in C2 code and zstd. 25 million clicks,
one run each; the defaults' sum ranged from 41 to 43 in six runs.

| Option | C1 and C2 threads | Interpreted, C1 code and runtime calls | Sum |
| --- | --- | --- | --- |
| Defaults | 27.8 | 13.4 | 41.1 |
| Tier 4 thresholds 8 to 20 times higher, in training only | 29.3 | 15.6 | 44.9 |
| Tier 4 thresholds 3 to 7 times higher, in training and in use | 26.0 | 18.8 | 44.8 |
| Tier 3 and 4 thresholds 10 to 20 times higher, in both | 16.5 | 24.9 | 41.5 |
| The same, and invocations reported before loop iterations, to avoid on-stack copies | 14.0 | 30.5 | 44.6 |
| That order alone | 28.1 | 15.6 | 43.7 |
| High thresholds without on-stack replacement | 11.5 | 82.0 | 93.5 |
| Thresholds 10 times higher for libraries only, and native reflection (two runs) | 25.5, 26.5 | 15.6, 18.3 | 41.0, 44.8 |
| `Unsafe` in place of `VarHandle` for unaligned access | 30.5 | 14.3 | 44.8 |

Halving the compilers' time is easy, but the job then spends as much in slower code. Most of that is in methods that run once per
page and allocate its arrays, which C1 clears slowly. Excluding the class-generation and introspection packages from C2 cut its time in a job
of 100,000 clicks from 3.0 to 2.7 s, and did not shorten the job.

That looked like no gain, but only a worker of 4 cores had been measured. Compilation costs the same in every JVM, while the time
in slower code grows with the JVM's share of the rows. A one-core worker with 6 million clicks, like a replacement under preemption,
spends more time compiling than in compiled code:

| Thresholds, in training and in use | Sum, 4 workers of 1 core | Sum, 1 worker of 4 cores |
| --- | --- | --- |
| Defaults | 192 | 55 |
| Tier 3 ten times higher; tier 4 at 100,000 calls or 300,000 iterations | 152 | 60 |
| The same, with shorter delays for methods that were not hot in training | 161 | 59 |
| **The same, with tier 4 at 20,000 calls** | **152** | **57** |

These are from a later commit with faster loops. The launcher sets the last row. Job CPU seconds against the defaults, in
simultaneous pairs, with one worker of 4 cores and the coordinator:

| Job | Defaults | Chosen |
| --- | --- | --- |
| Main job, 25 million clicks | 58.6, 59.0 | 55.9, 58.4 |
| `sessions.sql` | 33.7, 34.9 | 30.8, 31.3 |
| `distinct_counts.sql` | 33.9, 33.2 | 34.0, 30.9 |
| Main job, 100,000 clicks (medians of 6) | 8.2 | 7.5 |

A cold run on 2 cores did not gain: medians of 2.7 and 3.1 s, with a best run of 1.8 s for both. What would remove the remaining
cost is a cache of compiled code, which JDK 25 does not have.

## Notification intervals

The thresholds above did not govern most compilations. The log showed C2 compiling class generators and the ZIP reader in a worker's first seconds.
A method that reached C2 in training goes from tier 2 to C2 at the first notification of its counters: after 2^11 calls or 2^14 loop iterations.
So `Tier2InvokeNotifyFreqLog` and `Tier2BackedgeNotifyFreqLog` are its thresholds.

User CPU seconds of a fresh one-core worker, from its start to the end of three jobs with 5 million clicks each. Means of three workers; the rows of a
series ran simultaneously on a loaded machine, so compare only within a series.

| Series | Log2 of calls and iterations | C1 | C2 | Tasks | Total |
| --- | --- | --- | --- | --- | --- |
| 1 | 11, 14 (JDK default) | 1.4 | 3.6 | 14.2 | 22.5 |
| 1 | **16, 20** | 1.2 | 2.2 | 14.5 | 21.2 |
| 1 | Default, with interpreter intervals 8 times longer | 1.3 | 3.7 | 14.1 | 22.9 |
| 2 | 15, 19 | 1.2 | 2.6 | 13.7 | 20.9 |
| 2 | **16, 20** | 1.2 | 2.3 | 14.3 | 21.2 |
| 2 | 18, 20 | 1.1 | 2.0 | 14.0 | 20.5 |
| 2 | 18, 21 | 1.2 | 1.8 | 14.8 | 21.2 |

The optimum is flat, and the launcher sets 16 and 20. C2 compilations fall from about 1,080 to 460.
[The job under preemption](recovery-tuning.md#a-cheaper-replacement) gains about 10%. The price is a longer warm-up: in their third job, 40 one-core workers
still compile for 19 CPU s against 13, at the same wall time. TPC-H at scale factor 3 showed no difference beyond the noise (geometric means of 0.65, 0.68 and
0.65 s before; 0.70, 0.59 and 0.57 s after, with the zstd change below).

What did not help:

- On-stack copies are now nearly half of C2's time. Notifying calls first (9, 22) to avoid them raised C2's time from 2.5 to 3.0 s.
- Fewer loop optimizations saved 0.4 s in C2 and cost 2 s in the tasks.
- Within the noise: less inlining in C1, no escape analysis, longer tier 3 intervals, native reflection, excluding the class generators from compilation,
  no relocation of the cache, and 4 carrier threads. Without the replay of profiles the total rose from 20.0 to 21.4 s.
- zstd-jni 1.6 generates classes to link its functions at each start. Version 1.5.7-9 uses JNI and starts in 0.96 CPU s against 1.15. **Rejected:** it reads a
  truncated zstd file without an error, which `TextSplitTest.failsOnDamagedCompressedFiles` caught.

A cache trained on a worker alone was not tried.

## Workers of many cores

All settings above were tuned on one to four cores. The main job on 26 million realistic clicks, in fresh processes on 16 cores of an idle machine; six alternating runs each, unverified:

| Thresholds | One process: CPU s | Wall s | Four workers of four cores: CPU s | Wall s |
| --- | --- | --- | --- | --- |
| As above | 156 (142 to 218) | 11.7 | 151 (140 to 167) | 10.9 |
| The JDK's defaults | 135 (129 to 143) | 10.4 | 155 (147 to 172) | 10.9 |
| **Only tier 4 lowered to the defaults, and loops notified at 2^16** | 138 (130 to 138) | 10.6 | 152 (140 to 165) | 10.8 |

The stage that finds exceptions showed the cause best: 17 to 25 CPU s against 13. Its loops are short and shared by all threads, which increment the same profile counters until C2 replaces the code.
The launcher sets the last row from 8 cores per worker. The JDK's defaults were as good there, but they also apply to the coordinator, and delayed the first stage by 0.15 s.

## What a fresh worker still pays

One worker of 4 cores, 6.5 million realistic clicks, on a loaded machine. Profile samples in CPU s, scaled so that native zstd takes 8 s; one or two runs each.

| Variant | C1 | C2 | Interpreter | C1 code | Page faults | Sum |
| --- | --- | --- | --- | --- | --- | --- |
| The first job | 1.4 | 3.5 | 2.4 | 5.2 | 0.9 | 13.3 |
| The fourth job | 0.9 with C2 | | 0.6 | 2.1 | 0 | 3.7 |
| **Training with an as-of join in an exception stage, and with Snappy** | 1.7, 1.3 | 3.3, 3.1 | 2.7, 2.1 | 4.9, 4.9 | 0.9, 1.0 | 13.5, 12.3 |
| `-XX:+SkipTier2IfPossible` | 1.2 | 4.6 | 4.2 | 3.4 | 1.0 | 14.5 |
| Tier 2 notifications at 2^13 calls and 2^17 iterations | 1.6 | 5.3 | 2.5 | 3.7 | 0.5 | 13.5 |
| Six compiler threads | 1.5 | 3.5 | 1.8 | 4.8 | 0.4 | 11.9 |
| The 133 methods with hot loops, taken from a run of the job itself, compiled early and without on-stack copies | 2.2, 1.6 | 2.9, 2.5 | 2.8, 2.4 | 4.4, 3.6 | 1.0, 0.7 | 13.3, 10.7 |

The wider training lowered the methods that are profiled again at tier 3 from 433 to 332, but its gain in time is within the noise.
The last row is the most that a list of hot methods could gain: about 1 s of 34, which does not pay for a generated list.

**Compiling while the worker waits for its first batch failed.** `-XX:+AOTCompileEagerly` looked like a gain on a new cluster, but only because the workers had compiled before the submit.
In `lineal run`, with a thread that initializes the engine's classes at the start, the job took 72 to 94 CPU s against 35 to 38: the JVMs compile everything that the training has compiled.

So each JVM pays about 9 CPU s in its first job, whatever the options, and four workers pay it four times.

## Code that runs once per request

On 400 workers the virtual threads used 31% of a worker's CPU time in its third job, much of it in the interpreter: a request's methods run about 1,400 times per job, and tier 3 began at 6,000 calls.
Three groups of 33 one-core VMs ran the same jobs with different options, and the groups rotated once. Cells are CPU seconds of the process per second of the machine's tunnel, which cancels the machine's speed.

| Options of `lineal worker` | First job | Second | Third |
| --- | --- | --- | --- |
| As above | 4.75 | 3.00 | 2.78 |
| **The JDK's tier 3 thresholds** | 4.77 | 2.94 | 2.63 |
| Those, and a young generation of 768 MiB in place of 192 | 4.95 | 2.92 | 2.54 |

The larger young generation was set at first, and removed again: page faults are a sixth of a new worker's first job, every replacement runs that job, and the stores limit the later ones.
