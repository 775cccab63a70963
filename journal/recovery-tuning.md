# Failure detection and recovery tuning

## Problem

At 1,000 workers and 5% per 10 minutes, a worker dies every 12 s, and every reader needs every worker. So reads
must move within about a second. But a wrong verdict must be cheap, because a garbage collection pause looks like
a death, and a rollback cannot be undone.

## Two verdicts

Suspicion, after 1.5 s of silence or a closed connection, starts only work that is harmless if wrong: reading
checkpoints, recomputing deterministic segments, duplicating batches. If the worker returns, the repairs are
cancelled. A loss needs 10 s of silence, 1 s without reconnection, or a closed connection plus a failed fetch. After
SIGKILL on one machine the last of these takes milliseconds.

The batches of a suspected worker are duplicated with the same task range, not reassigned. Reassigning would form
other ranges, and a late success would then overlap several of them. With equal ranges, suspicion and stragglers are
one mechanism. Cancelling them outright was rejected too: on an overloaded cluster, long batches might never finish.

**A wrong guess: 1.5 s is enough.** Fresh JVMs on a machine with twice as many busy threads as cores were suspected
several times in one 26 s job without any fault, and so was a saturated one-core machine. No job rolled back, and only 2
to 16 tasks were recomputed, but consumers wait meanwhile. Both timeouts now rise when a live worker turns out to have
been late, and decay within a minute. The value is shared by all workers: saturation is rarely local, and one value
keeps the workers ordered by deadline, so a tick visits only those that have expired. A pause of the leader itself
restarts all timeouts.

## Who is at fault for a failed fetch?

Counting reports against the source lets one isolated reader get every peer declared dead. A failure therefore counts
against the reader first, which backs off. The source is suspected only when several readers name it, or when every
worker has a failed fetch, which settles the two-worker case. The first time, it is only asked to checkpoint, because an
overloaded source looks the same as an unreachable one. A read that succeeded from the checkpoint counts against nobody.

## Speculation

A batch is duplicated after 3 s plus four times the time that its bytes predict. The factor is high because a skewed
join's time is not linear in its bytes, and that duplicate only wastes a core. Age first counted from the assignment,
which gave 15 useless duplicates in one 30-minute run: a small batch had waited behind a long one. It now counts from the
moment that the batch gets a slot.

## The compressed schedule

The main job on 100 million clicks with default settings, on one idle 32-core AMD EPYC VM, commit b3fcb52. Workers have one
core and 2 GiB. A round lasts a sixth of the failure-free time; each round kills 5% of the workers with SIGKILL, and they
restart with an empty disk after a tenth of a round. Every output was verified, and no run rolled back.

| Cluster | Failure-free, `never` | Failure-free, `auto` | Kills per run | With kills, s | Median | Worst |
| --- | --- | --- | --- | --- | --- | --- |
| 20 workers on 20 cores, one kill at a time | 9.9, 10.6 s | 10.9, 11.3 s | 7 to 9 | 13.7, 12.8, 11.5, 11.6, 14.9, 11.2, 11.9, 15.4, 13.3 | 1.25x | 1.50x |
| 40 workers on 32 cores, two kills at once | 8.9 s | 9.1 s | 18 to 24 | 12.7, 16.0, 17.0, 16.0 | 1.80x | 1.91x |

Both keep P5's 2.5x, and the second misses the target of 1.3x. It used 311 to 391 CPU seconds against 199 to 257 for the
first. The probable cause is that each replacement JVM compiles the job again, a cost that does not shrink with the schedule;
it was not profiled. A time limit ended both series early, so these are 13 runs and not the intended 20. The run that was in
progress at each limit is not counted.

A replacement worker also delayed the end of every stage, because its first batch of each runs uncompiled. Idle slots now duplicate
such a batch 50 ms after its expected end, and the worker gets normal batches once it has run one at normal speed. With a kill
every 1.5 s on 20 workers, slot use was 85%, 86% and 87% with that change and 83% and 79% without, on a machine too loaded for times.

### Where the time goes

The benchmark now reads each worker thread's CPU time from `/proc`. The guess was right, and it is nearly the whole loss. 100 million clicks
on an idle 32-core VM, commit 36dce3e, CPU seconds of all workers:

| Cluster and run | Wall s | Kills | Tasks | Compiler | Other: transfers, copies, JVM starts |
| --- | --- | --- | --- | --- | --- |
| 40 workers on 32 cores, no checkpoints | 10.0 | 0 | 191 | 27 | 63 |
| The same, all stages copied | 11.2 | 0 | 204 | 20 | 82 |
| With kills, first run | 12.8 | 16 | 194 | 72 | 105 |
| With kills, second run | 14.2 | 18 | 185 | 117 | 116 |
| Default settings and a failure-free job before each run; 9.4 s without kills | 11.6, 12.6 | 16, 16 | 179, 182 | 62, 72 | 92, 106 |
| 20 workers on 32 cores; 9.1 s without kills | 10.8, 10.9, 10.5 | 8, 7, 7 | 154, 153, 150 | 44, 57, 52 | 59, 60, 58 |

- With 40 workers, wall time is the CPU time over the cores plus about 1 s, with and without kills. So detection, stalls and tails add nothing
  measurable. The tasks' time does not rise, and copies cost about 20 CPU s.
- A replacement costs 5 to 7 CPU s of compilation and start-up, as much as a worker's share of the whole job. That is 1% of a real round of 10
  minutes, and three to four compressed ones. It shrinks only with more clicks per worker; fewer cores per click change nothing.
- Replacements of one run still compile during the next, so the runs of a series get slower. `--warm-ups-between-runs 1` removes that, and is off so that
  the series stays comparable.
- The benchmark had a fault: before each kill it started a JVM on the job's cores to list the workers. It now reads their state file. With `spread`, it also
  killed more than 5% per round unless the worker count was a multiple of 20.
- Not built: giving new workers no batches during short jobs. It would help only where workers share cores, and waste a real machine.

At commit 5d9950b, 20 workers on 20 cores took 11.3, 12.0 and 12.0 s against 9.1 s, with 34 to 55 CPU s in the compiler against 8. Two short series with
40 workers ran on a contended host and into a time limit: 15.9 s against 11.8 s, and with warm-ups 15.0 and 13.2 s against 11.0 s.

**A wrong guess: a longer job would hide the compiler.** 250 million clicks on 40 workers (commit 4f7decd) took 23.6 and 20.6 s without kills, and 42.9, 27.0
and 36.0 s with 26, 18 and 20: a median of 1.74x. The compiler still used 139 to 159 CPU s. And the workers' CPU time explains only 25, 22 and 24 s of these
runs, so in two of them the cores were idle for over 10 s. The cause was not found. The suspect is the one disk that takes all 40 workers' segments and
the checkpoints, which are synced.

### A cheaper replacement

A trace of every batch on 12 workers confirmed that CPU time is the limit: the surviving slots had almost no gaps, and cancelled duplicates used under 0.4 CPU s
per job. A replacement started its first batch 1.3 to 2 s after its JVM. So the scheduler stayed as it is, and two CPU costs were attacked:
compilation, with [longer notification intervals](jit-compilation.md#notification-intervals), and the copy of checkpoints into the page cache, with direct I/O.

100 million clicks on a 32-core VM, rounds fixed at 1.3 s, variants alternating. Each cluster ran two warm-ups, one job without kills or checkpoints, and three
with kills. Outputs were not verified in these series. The host was contended during the first two series, mostly at their start, and their
changed variants also used zstd-jni 1.5.7.

| Series | Variant | Failure-free s | With kills, s, by cluster | Compiler CPU s |
| --- | --- | --- | --- | --- |
| 20 workers, 20 cores | Before | 13.2, 9.2, 8.0 | 19.6, 22.2, 16.7; 13.8, 16.7, 12.8; 12.5, 11.7, 12.3 | 37 to 90 |
| | Intervals | 12.8, 9.7, 8.2 | 15.9, 16.7, 16.6; 13.1, 15.5, 12.1; 11.7, 10.2, 10.9 | 22 to 44 |
| | Intervals, direct I/O of 32 MiB | 12.3, 11.1, 7.9 | 18.5, 15.3, 17.0; 15.4, 16.2, 14.1; 11.0, 10.9, 11.0 | 20 to 47 |
| 40 workers, 32 cores | Before | 10.7, 9.1, 8.4 | 17.5, 19.4, 18.4; 13.7, 13.7, 13.8; 12.4, 11.9, 12.8 | 62 to 149 |
| | Intervals, direct I/O of 1 MiB | 9.8, 9.4, 8.8 | 14.3, 13.6, 14.2; 13.2, 13.9, 14.0; 13.4, 12.9, 13.3 | 46 to 69 |
| 40 workers, quiet host | Before | 8.4, 8.4, 8.1 | 13.6, 13.2, 14.3; 11.7, 12.4, 12.8; 12.6, 12.4, 12.2 | 60 to 113 |
| | **Intervals** | 8.3, 8.6, 7.9 | 10.8, 11.8, 11.7; 10.4, 11.7, 11.0; 11.2, 11.3, 11.8 | 34 to 56 |

In the last series the median fell from 12.6 to 11.3 s, or from 1.50x to 1.36x. That still misses 1.3x.

**A wrong guess: direct I/O makes checkpoints nearly free.** Alone it does. Twenty threads wrote and synced 2 GB from a mapped file, three times each:

| Writes | CPU s | Longest sync of a small file meanwhile |
| --- | --- | --- |
| Through the page cache | 1.3 to 1.8 | 0.30 to 0.35 s |
| Direct, 32 MiB each | 0.06 to 0.07 | 0.27 to 0.28 s |
| Direct, 1 MiB each | 0.30 to 0.42 | 0.05 to 0.06 s |

A job with `checkpoint=always` and no kills also saved 4 to 9 CPU s outside its tasks, on 20 workers. But with kills it gained nothing there, and with 40 workers the
variant lost all that the intervals had gained. The probable cause, not profiled, is that a lost worker's segments are then read from the disk instead of the page cache that all
local workers share. Commit f73b939 has the code, and the next commit reverts it. It may pay where workers have separate machines and a shared file system.

The series on 250 million clicks was not repeated, so its idle cores remain unexplained. On 100 million, the disk receives only checkpoints and output, at most 9.4 GB.
An untested explanation is that 16 GB of unsynced segments beside 40 heaps exceed the kernel's limit on dirty pages, which throttles the writers.

## The leader's cost

The scheduler alone, without network, encoding or log I/O, for 6 x 60,000 tasks on 1,000 simulated workers with
`checkpoint=always`. Three runs in one JVM, the first uncompiled, on a 32-core AMD EPYC VM, commit b3fcb52:

| Batches | Task completions per second (target 100,000) | Heap (target 1 GiB) |
| --- | --- | --- |
| Default sizes: 9,811 | 512,000; 3,017,000; 4,246,000 | 33 to 43 MiB |
| Forced to one task each: 360,000 | 78,000; 98,000; 112,000 | 603 MiB |

With one task per batch the profile is flat: ordered-map lookups of segments and claims take the largest shares.
