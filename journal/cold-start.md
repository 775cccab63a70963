# Cold start and small jobs

## Problem

The main job on 100,000 clicks must take under 3 s from a cold `lineal run`. With the JDK's ahead-of-time cache it took 2.2 to 2.5 s on 32 cores and 2.5 to 3.2 s on 4, of which the job itself was 1.3 to 2.1 s. All figures here are from a shared machine with a load average of 15 to 30, so only alternating runs are compared.

| Phase | Seconds |
| --- | --- |
| Launcher script and JVM, until the first picocli class | 0.25 |
| Parsing options and starting the coordinator and worker | 0.3 |
| Planning and logging the job | 0.5 |
| First stage | 0.55, against 0.06 on a warm cluster |
| Other stages and the commit | 0.45 |
| From the last loaded class to the exit | 0.35 |

## The exit: 0.3 s

The first guess was the removal of the run's state. It was the JVM, which waits up to 0.3 s at exit for threads in native code. Any socket I/O on a virtual thread starts a poller that stays in `epoll_wait`. A standalone coordinator and the client now use platform threads, and the exit fell from 0.34 to 0.37 s to 0.03 to 0.06 s (five runs each). A cluster's coordinator keeps virtual threads.

## Preloading

Jackson builds each record's codec at its first use, on the log writer and then again on the worker, and every slot waits in the first batch while one links zstd's native functions. Both are now done on background threads at start.

| Medians of alternating runs, job seconds | Without | With |
| --- | --- | --- |
| One process, 8 slots (7 runs) | 1.38 | 1.47 |
| One process, pinned to 4 cores (7 runs) | 2.25 | 2.34 |
| One process, 4 slots (9 runs, later) | 1.95 | 1.72 |
| 4 worker processes (9 runs) | 1.54 | 1.37 |

The expected gain of 0.3 s in one process did not appear: the first stage ran sooner, but planning ended 0.25 s later, and the difference is within the noise. Preloading only the codecs gave 1.45 and 2.19. With worker processes, which are idle until the submit, the first stage ended at 0.54 s instead of 0.85 s, so it stays. That work is moved before the submit, not saved.

Planning a sample script while a run waits for its workers was tried and removed. On 4 loaded cores the job's planning took 0.69 s with it and 0.57 s without (medians of 7, builds with other changes too).
It was not tried with idle cores.

## A cluster's first job

A new cluster's first job runs nine stages in turn, each in code that no process has linked or compiled. `cluster start` now has
each process run the example job twice on 100,000 generated clicks, on a private engine, before it serves. Sending the jobs through
the cluster would have warmed the same code, but left them in the user's history.

| 2 workers on 8 cores, loaded machine | Start, s | The first five jobs, s |
| --- | --- | --- |
| `--no-warm-up` | 3.2 | 1.72, 0.84, 0.64, 0.58, 0.48 |
| Default | 9.1 | 0.56, 0.49, 0.43, 0.45, 0.43 |

The work is moved, not saved. So a replacement worker and `run --workers` skip it, and so do the benchmarks that compare with a peer.

## The client's start

`run --coordinator` took about 1 s longer than its job on a loaded machine: 0.05 s in the launcher, 0.2 s to load the cache's 11,500
classes, 0.2 s in picocli, 0.3 s to build Jackson's codecs, and the rest in HTTP and the exit. Medians of 13 alternating runs, in seconds
beyond the job's own time:

| Client | Overhead |
| --- | --- |
| Before | 1.06, 0.99 (two series) |
| No huge pages, no replay of the cache's profiles, no relocation of the cache | 1.17; the JVM's start alone fell from 0.22 to 0.16 |
| The same, and the codecs built on two threads while picocli parses | 1.00 |
| The same, and reflection without method handles | 1.01 |
| The same, and only the C1 compiler | 0.89, 0.88 |
| The same, with a second cache that loads classes on demand and can hold picocli's | 0.77 |

The launcher first applied all but the native reflection and the second cache, which would have added 69 MB.

### A cache for the client

That left 0.6 s around a job of 0.2 s. `-Xlog:class+load,class+init` on a loaded machine showed 0.35 s before `main`, in which the JVM
loads and links all classes of the cache; 0.23 s until picocli had parsed, with 175 of its classes read from the jar; and 0.07 s to
generate method handles for the constructors that Jackson calls, one of which has 26 parameters. The launcher script, the long poll
and the exit were not the cause.

The client now has its own cache of 2,900 classes and 29 MB, trained by a second JVM against the training run's coordinator. Commit 3a0aa6b also
rewrote picocli in Java 6's class format, so that both caches could hold it. Seconds beyond the job's own time on an otherwise idle 8-core VM,
medians of 9 to 19 alternating runs. The VM's speed drifted between the series, so compare within a row.

| Change | Without | With | Kept |
| --- | --- | --- | --- |
| picocli in the cache | 0.415 | 0.301 | No: see below |
| An initial heap of 0.1% of the memory instead of 1.5% | 0.419 | 0.362 | Yes |
| Reflection without method handles, which the noise had hidden above | 0.403 | 0.362 | Yes |
| The log manager, whose service lookup opens all 83 jars, starts on another thread | 0.420 | 0.380 | Yes |
| `BigDecimal`, `SecureRandom` and `Formatter` are initialized on another thread | 0.333 | 0.301 | Yes |
| A class path of the 19 jars that a client needs | 0.380 | 0.357 | No: a missing jar would fail only on a rare path |
| The serial collector | 0.362 | 0.359 | No |
| Lower tier 3 thresholds | 0.328 | 0.331 | No |
| The replay of the cache's profiles | 0.328 | 0.328 | No |
| The interpreter alone | 0.362 | 0.665 | No |
| **All that were kept, with the client's cache and picocli in it** | **0.598** | **0.301** | |

The gains overlap, and those under 0.04 s are near the noise. The client's cache was measured alone only at a load average of 50, where
it gained nothing (0.74 and 0.73 s); with it, `main` starts after 0.11 s on the idle VM. The whole command fell from 0.82 s (0.66 to 1.03) to
0.54 s (0.39 to 0.64), so the median still misses 0.5 s. Most of the rest is reflection in picocli and Jackson, and JDK 25's cache cannot hold
their objects. A cold `lineal run` on a slower VM took 2.35 s before and 2.21 s after (9 runs each, overlapping ranges). There the first command after
an installation, which creates the caches, took 43 s instead of 25 s.

The rewrite of picocli was then removed. It would have shipped a library whose bytecode its makers had not tested, for 0.11 s that did not reach the target.
Without it, the command took a median of 0.69 s (a2d5a08) against 0.79 s (bf48dcc), in three alternating series of five runs on 16 idle cores.

## The cache that was silently empty

A profile of a fresh worker showed 1.5 CPU s of class loading. The cache's file had 0 bytes: its assembly had failed, but the training JVM exits with 0 all the same.
JDK 25 archives no object above 256 KiB, and its table of method types grows to 32,768 slots at the 12,288th type. With 8-byte pointers that is 16 bytes too large.
The training links 5,262 `invokedynamic` sites, and had just crossed the limit. The launcher now fails on an empty cache.

One worker of 4 cores, 6.5 million clicks, two runs each on a loaded machine:

| Option | Planning, s | First scan starts at, s | Verdict |
| --- | --- | --- | --- |
| No cache | 1.77, 2.19 | 2.79, 3.75 | |
| Frequent collections during the assembly | | | Fails too: no thread removes stale types there |
| `-XX:-AOTInvokeDynamicLinking` | 0.71, 0.89 | 1.27, 1.66 | Each lambda is generated again in each process |
| **Compressed pointers, with objects aligned to 32 bytes** | 0.42, 0.51 | 0.99, 1.17 | Doubles the limit. Heaps of 128 GiB or more cannot use the cache; with the default alignment that would be 32 GiB |

## Compile patterns

The cold job on 100,000 clicks had become dearer since `3bf22e60`: 11.4 to 12.7 CPU s against 10.0 to 10.6, in four alternating runs on 4 loaded cores. The guesses were the larger cache and the wider object alignment.
A profile of all threads showed `CompilationPolicy::select_task` with 16% of the samples, more than the compilations of C1 itself.

The cache queues each method that was compiled in training at its first call, about 7,000 in all. A compiler thread visits its whole queue for each task that it takes, and asks for each method whether it is old.
That matches the method's class name against every `CompileThresholdScaling` pattern. The matching took 0.6 CPU s with the ciphers' pattern, and 1.0 s after two more were added for the S3 client.

The launcher now passes the patterns only to servers, and to commands that name S3 in an argument or a script, or that have a configuration file. A job that reaches S3 only through a table's metadata or a catalog compiles the client later, which costs a few CPU s.

| Two alternating runs, loaded machine | Wall s | CPU s |
| --- | --- | --- |
| With the patterns | 5.4, 5.9 | 12.1, 11.7 |
| **Without** | 3.7, 4.1 | 9.7, 8.8 |

The finished launcher took 7.6 to 8.7 CPU s, against 10.3 to 11.1 before and 8.7 to 10.1 at `3bf22e60`, in four more alternating runs. A fresh job on 4 million clicks took 38.4 CPU s against 40.1, in simultaneous runs. The queue is shorter on an idle machine, so the gain there is probably smaller. Servers still pay for the patterns at their start.

These did not help. Job CPU s are from simultaneous fresh runs on 4 million clicks:

| Option | Effect | Job CPU s, against the default |
| --- | --- | --- |
| Tier 4 thresholds 7 to 20 times lower in training, to store more profiles | No more methods went straight to C2: 464 against 540 | 48.7, 48.2 |
| Interpreter notifications at 2^10 calls | C1 compiled a fifth fewer methods, and the interpreter ran a third longer | 48.0, 48.2 |
| Tier 3 thresholds 2.5 to 5 times higher in training | 5,700 methods in C1 against 7,300. The small job gained about 5%, within its noise | 45.5, 44.1 |
| Thresholds 32 times higher in training for libraries, the planner and the scheduler | 6,700 methods; the small job did not gain measurably | 43.9, 44.1 |
| Native reflection | The first batch ended 0.1 s sooner, and the small job did not. User functions are called by reflection | Not run |

## Not improved

- Adding the HTTP client and server to the cache's training run changed the overhead of `run --coordinator` by less than the noise (0.83 and 0.94 s before, 0.78 and 0.99 s after). `lineal --version` alone takes 0.55 s on that machine.
- On 4 cores the JIT compilers use 56% of the CPU of such a run.
- A cold run on 2 cores, at a load average near 30 (median and best of 7 alternating runs): 5.6 and 2.2 s at `f2ecef1`; 4.7 and 1.7 s at `3dba480`; 4.7 and 2.1 s without the replay of profiles; 5.5 and 2.2 s with the compiler threads at nice 10; 3.0 and 1.4 s with C1 alone. C1 alone is not the default, because the launcher cannot know that a job is small, and a large one needs C2.

## A small query beside the main job

The scheduler starts a small job's batches at once on extra threads, and the median latency rose only from 63 to about 180 ms. But the slowest took 1 to 2 s. The first suspect, deleting large segments on the worker's control thread, was already asynchronous. The stage times showed batches of 15 ms that ended 0.5 to 1 s after their dispatch, and the safepoint log showed why: young collections of 0.4 to 1.7 s in the workers, whose young generation was a third of the heap. The second cause is the log's fsync on a disk that the main job is writing to.

A smaller young generation shortens the pauses and costs throughput. One run each, 4 workers of 3 cores, 100 million clicks, load average 35:

| Young generation | Longest pause | Sum of pauses | Small query p95 | Main job |
| --- | --- | --- | --- | --- |
| Default, 1.8 GB | 0.99 s | 21.7 s | 600 ms | 17.9 s |
| 300 MB | 0.62 s | 33.5 s | 532 ms | 22.3 s |
| 300 MB, promotion after one collection | 0.38 s | 27.9 s | 499 ms | 20.3 s |
| 120 MB | 0.12 s | 35.6 s | 337 ms | 23.3 s |

The main job decides, so the size stays. And the size was the wrong explanation: of 26.6 s of pauses in one run, 23.5 s were system time. The collector was faulting in heap pages that had never been touched, which is slow on this VM. `-XX:+AlwaysPreTouch` moves that to the start (4 workers of 4 cores, load average near 20, in this order):

| Heap | Longest pause | System time in pauses | Small query p95, idle and busy | Main job | Whole run, with cluster start |
| --- | --- | --- | --- | --- | --- |
| Pre-touched | 0.07 s | 0.2 s | 161, 302 ms | 14.1 s | 64 s |
| Default | 1.31 s | 5.2 s | 145, 382 ms | 15.5 s | 33 s |
| Pre-touched | 0.09 s | 0.2 s | 117, 299 ms | 14.2 s | 58 s |

[G1 has since replaced](garbage-collection.md) the collector of these runs. Pre-touching is off by default, because it added 25 to 30 s to the start of four 7 GB workers, which `run --workers` and every replacement of a preempted worker would pay. Turn it on for a long-lived cluster that serves short queries: `LINEAL_JAVA_OPTIONS=-XX:+AlwaysPreTouch`.

With G1, and with the Parquet writer's pages in blocks that it does not copy, the tail no longer comes mainly from pauses. `benchmarks/run latency --clicks 25000000 --cores 8` at `3dba480`, load average 34, three runs on one cluster:

| Idle p50, p95 (ms) | Beside the main job p50, p95 (ms) | Ratio of p95 |
| --- | --- | --- |
| 87, 107 | 182, 241 | 2.3 |
| 82, 101 | 151, 268 | 2.7 |
| 76, 89 | 155, 198 | 2.2 |

Each busy sample has only 24 to 32 queries. With 2 workers of 4 cores and the earlier compilation thresholds, three clusters gave 3.9, 4.4 and 2.4 for their first main job, and 2.4, 3.5 and 2.6 for their second. The slow queries then waited for the log's fsync on the shared disk, or for a pause of up to 0.11 s. Keeping the log in memory cut their p95 from 443 and 214 ms to 247 and 170.

### Where the tail comes from

Two otherwise idle 8-core VMs, A and the slower B, each with a coordinator and 2 workers of 4 cores, and the main job on 50 million clicks.
A main job gives only 35 to 80 samples, so a p95 is about the third slowest query. Scheduler traces (`perf record -e sched:sched_switch`), JFR
and the safepoint log showed three independent causes. The ratio stays near 3 or above until all are removed.

- **Run queues.** While the main job shuffles, up to 32 carriers of fetching and serving virtual threads compete with 8 slots. On average 5 to 11
  threads wait for a core, and one wake-up waits up to 50 ms. A batch with 10 ms of CPU time took up to 320 ms, pauses included.
- **Collection pauses** of 70 to 170 ms, up to four per worker and job. In a worker's first large job they are system time, from first-touch page faults.
  Later they are mostly the time to reach the safepoint, up to 140 ms.
- **The disk.** A query needs nine fsyncs in sequence: two for each of three log entries (submit, seal, end), and three for the result file and its
  directory. Single waits inside one reached 270 ms, and most runs had one query of 0.5 to 1.3 s. The guess that ext4's journal makes them wait
  for the main job's dirty data was wrong here: this file system has no journal, and they wait for the device.

No query was seen to wait for a slot, since a small stage's batches start on extra threads. Alternating runs, in milliseconds:

| Option | VM | p50 without | p50 with | p95 without | p95 with |
| --- | --- | --- | --- | --- | --- |
| Slot threads at nice 19 | A | 120, 112 | 114, 97 | 173, 318 | 237, 220 |
| Slot threads in `SCHED_IDLE` | A | 120, 112 | 108, 82 | 173, 318 | 237, 174 |
| Slot threads in `SCHED_BATCH`, with a slice of 20 ms | A | 120, 112 | 144, 116 | 173, 318 | 261, 250 |
| An fsync after each MiB of a data file (write stage only, 3 jobs pooled) | A | 122 | 122 | 182 | 192 |
| The same | B | 160 | 156 | 286 | 212 |
| The same, with one such fsync at a time per worker | A | 122 | 102 | 182 | 146; 241 in a later series |
| The same | B | 160 | 138 | 286 | 197; 358 in a later series |
| `-XX:+AlwaysPreTouch` | B | 207, 197 | 194, 180 | 349, 515 | 344, 399 |
| 4 carrier threads instead of 16 | A | 132 to 156 | 118 to 156 | 377, 310, 298, 425, 325, 361 | 262, 347, 308, 258, 257, 263 |
| 4 carriers, `SCHED_IDLE` and an fsync per MiB | B | 172 to 204 | 124 to 149 | 492, 356, 386, 448, 484, 441 | 286, 379, 345, 350, 308, 320 |

The last row lowers the ratio of busy to idle p95 from 2.9 to 4.2 only to 2.3 to 3.7. None was adopted:

- A lower priority gives the main job's cores to any other process in the cgroup, and a carrier that a slot thread starts would inherit it.
- The extra fsyncs left the slowest queries as they were, and each costs a round trip on a network file system.
- Four carriers gained about 20% at p95 (ratio 3.3 to 5.0), and the main job was no slower: 9.1 to 13.5 s against 11.0 to 14.3 s. But a read from the disk blocks a
  carrier, and four slow reads would stop a worker's shuffle server. That was not measured with a shuffle larger than the page cache.
  Where shuffles fit in memory, use `LINEAL_JAVA_OPTIONS=-Djdk.virtualThreadScheduler.parallelism=4`.

With the state directory on tmpfs, B's ratio was 3.1 in the cluster's first main job, and 2.0 and 2.1 in later ones. So a device of its own for the state
is the likeliest remedy. Not built: a small result stored in the job's last log record, which would save three of the nine fsyncs.

## On a loaded machine

On a slower machine, with a build running on other cores, a cold `lineal run` took up to 3.5 s on 4 cores and 4.2 s on 2. After the client's cache was added,
it took 3.1 to 3.7 s on 2 cores of a loaded machine. The commits of these runs were not recorded.
