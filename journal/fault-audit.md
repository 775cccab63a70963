# Fault harness and audit

## Problem

The simulator runs the real scheduler against models of workers, network and Iceberg. A wrong success can also come
from what it leaves out: operators, the shuffle's checksums, the S3 client, process start-up, cleanup of real
directories. The audit was done by a model that had not written the engine, from the promises and the manual alone.

## Design of the harness

| Question | Options | Choice and reason |
| --- | --- | --- |
| Partitions | Network namespaces; TCP proxies | Proxies need no privileges. Each process listens on one address of 127/8 and advertises another, so the engine needs no test hook. Lost: a standby probes the leader's control port directly, and shuffle traffic can be cut by destination only |
| Whose rows did a reader see? | Trust the snapshot summary; mark the rows | Each job writes its own marker into every row. The checker then needs nothing from the engine but the final status |
| Reference for random jobs | Attempt tags alone; also checksums | Each job is built so that the columns other than the salt are deterministic, and random values are summed across outputs. Tags alone would not do: see the run without rollback below |
| Making faults hit | Large inputs; a function that sleeps | A sleeping user function, 1 ms per 200 rows. The median job takes 2 s at the defaults and 7 to 11 s in the dense runs |
| Reading tables | `lineal query`; another engine | Iceberg's scan planning and DuckDB, so that a bug in Lineal's reader cannot hide one in its writer |

## Does it detect anything?

With `lineal.test.disabledProtections=ROLLBACK`, 36 jobs and 24 worker kills gave one wrong success: 294,099 rows
for 294,050, and two tables with different sums of the salt. Its attempt tags all agreed, because a partial rerun
keeps the attempt. One in 36 also says that a few dozen real jobs prove little; most kills meet a checkpoint or a
stage that nobody has read yet.

## Runs

All runs shared a busy 32-core machine, mostly on 12 of its cores. "Affected" jobs saw a worker loss, drain,
failover, damaged copy, failed batch or recomputation. Jobs were cancelled only on request. Runs 1 to 8 used a
build from just before the named commit, and runs 1 to 5 had the first 9 of the 13 workloads.

| Run | Commit | Options besides `--jobs` | Jobs | Affected | Faults | Reads | Committed, cancelled, failed | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | c3e65ab | `--seed 1` | 150 | 59 | 37 | 593 | 142, 7, 1 | 0 |
| 2 | c3e65ab | `--seed 2 --store minio` | 150 | 64 | 42 | 508 | 141, 8, 1 | 0 |
| 3 | c3e65ab | `--seed 3 --clicks 600000 --fault-interval PT1S` | 100 | 90 | 469 | 1,914 | 87, 6, 7 | 0 |
| 4 | 2033fa1 | `--seed 4 --rest-catalog --fault-interval PT2S` | 60 | 31 | 35 | 310 | 57, 3, 0 | 0 |
| 5 | 2033fa1 | Seed 6; three nearly full worker disks, few other faults | 45 | 38 | 5 | 183 | 43, 2, 0 | 0 |
| 6 | f0c16db | Seed 9; MinIO, 3,000 clicks, leader, reset and store faults only, to hit commits | 69 | 32 | 67 | 944 | 65, 4, 0 | 0 |
| 7 | f0c16db | Seed 10; REST catalog, 3,000 clicks, leader and catalog faults only | 386 | 40 | 63 | 1,244 | 380, 6, 0 | 0 |
| 8 | f0c16db | Seed 8; the four new workloads and CSV input | 40 | 16 | 12 | 158 | 39, 1, 0 | 0 |
| 9 | 861df4e | `--seed 11 --store minio --clicks 600000 --fault-interval PT2S` | 156 | 119 | 188 | 1,275 | 140, 12, 4 | 0 |
| 10 | 861df4e | `--seed 12 --workers 10 --clicks 600000 --fault-interval PT2S` | 156 | 88 | 70 | 758 | 151, 4, 1 | 0 |
| 11 | 2e57aba | Seed 13; MinIO, pauses and partitions of up to 4 minutes | 226 | 15 | 10 | 793 | 219, 7, 0 | 0 |
| 12 | 190c922 | `--seed 14 --store minio --rest-catalog` | 312 | 118 | 95 | 1,216 | 296, 14, 2 | 0 |
| 13 | ad35e6b | `--seed 15 --fault-interval PT2S` | 156 | 56 | 37 | 545 | 146, 10, 0 | 0 |
| 14 | ad35e6b | `--seed 16 --store minio --fault-interval PT2S` | 156 | 100 | 88 | 713 | 151, 5, 0 | 0 |
| All | | | 2,162 | 866 | 1,218 | 11,154 | 2,057, 89, 16 | 0 |

105 jobs had a rollback. The faults include 68 kills aimed at 30% of the workers (fewer if some already had a fault),
25 of all workers and 46 of all processes. In every run, the store and the workers' disks had no stray file at most
7 s after the last job's end.

With `checkpoint=auto`, 1,018 of the 1,023 jobs that were not cancelled committed, or 99.5%. Runs 1, 2, 3 and 9 were
each below 99%, run 3 at 95%, and many jobs of runs 7 and 11 met no fault.

| Failures | Checkpoint mode | Code | Cause |
| --- | --- | --- | --- |
| 4 | `auto` | `CONSUMER_ALREADY_COMMITTED` | After `COMMIT`, the harness damaged a checkpoint in the store and killed the worker with the other copy |
| 1 | `always`, on peers | `CONSUMER_ALREADY_COMMITTED` | The same; a stage that is shared across a commit is copied to the store |
| 1 | `auto` | `ROLLBACK_LIMIT_EXCEEDED` | Run 3: one job lost six workers, and checkpoints of its later attempts were damaged |
| 6 | `never` | `ROLLBACK_LIMIT_EXCEEDED` | A random stage lost output four times |
| 4 | `never` | `CONSUMER_ALREADY_COMMITTED` | A shared random stage lost output after `COMMIT` |

So no job with checkpoints failed unless the store itself had lost data.

## Findings

| Finding | Fix |
| --- | --- |
| A job whose output filled a `file://` warehouse (8 MB tmpfs) could not log its end. It retried without end, SIGTERM did not stop it within 10 s, and its files kept the disk full, since deletion waits for the logged end | Objects of 16 KiB or more must leave 32 MiB free; log entries are exempt. The check follows the write, because concurrent writers would all pass one made before it. On a 48 MB tmpfs the job now fails with `NO_PROGRESS` naming the file system, or cancels with exit code 3, and leaves no file |
| Cleanup wrote the job's history before it deleted anything, so a full store could block the deletion that would free it. Found by reading | Deletion runs whether or not history was written |
| `CONSUMER_ALREADY_COMMITTED` told a job with `checkpoint=auto` to use `checkpoint=auto` | The remedy now depends on the cause: no checkpoints, a damaged checkpoint, or a mislabelled function |
| The manual listed a full store under `DISK_FULL`; it is reported as `STORE_UNAVAILABLE` | The manual was corrected. `DISK_FULL` makes a worker copy segments to the store, which would be the wrong response |
| No test caused the job errors on real processes, and none ran a whole job through a REST catalog under faults | `NamedFailureTest`, and `--rest-catalog` |
| Several limits of the promises were written nowhere, such as an input replaced with the same size and modification time, or a job that cannot end while its commit is open | Listed in [guarantees](../docs/reference/guarantees.md) |

Checked with single commands, without a finding: a flipped bit in a Parquet page with a CRC and in Lineal's own
output, truncated and empty Parquet files, truncated gzip and a wrong gzip trailer (all `CORRUPT_INPUT`); SIGKILL,
SIGTERM and SIGINT at three points each of a standalone append (no row published, and the next run left no file);
workers with disks of 64 kB, 3 MB and 20 MB (run 5). In runs 1 to 5, fingerprints reclassified a stage only in
the jobs whose function was really mislabelled.

## Wrong guesses

- The first version of the skewed join "failed" P2 in all 8 jobs, with the same checksum each time. The reference
  was wrong: DuckDB's `CONCAT` skips NULL, and Spark's returns NULL. The query now uses `||`, which returns NULL in
  both; the check itself is unchanged. That run of 40 jobs is not in the table.
- Two tiny jobs of run 6 took over 200 s and looked stuck. The log showed a leader or store fault every 4 s on
  average, and a new leader waits 3 s for registrations before it repairs anything. Both committed.
- A 31 s stall in run 11 was a leader cut off from its clients while the other coordinator was still partitioned.

## Independent check of two changed tests

Two tests were changed after they had failed. A model that wrote neither change ran their original forms.

**`CONCAT` to `||` in the skewed join: the test was wrong, and its replacement is as strict.** Each run had 2 jobs on
100,000 clicks and no fault.

| Lineal's query | DuckDB's query | Violations |
| --- | --- | --- |
| `CONCAT` | `CONCAT` | 2 of 2, with the right row count and one checksum |
| `CONCAT` | Written separately: NULL if the order's status is NULL | 0 |
| `\|\|` | `\|\|` | 0 |

The results recorded from Spark in `SparkCompatibilityTest` give NULL for `concat('a', NULL)`. In Lineal both spellings are
one function, so the job, its plan, its data and the check are the same as before.

**`ScaleTest.restoringCheckpointsSparesTheStoresRequestRate`: loosened twice.** The test compares restoring checkpoints with
reading them directly. Direct reads never finish, so their "job time" is the simulated timeout, and "twice as slow" really
bounds the other run by half of that timeout.

| Code, seed 1 | Time | Requests | Original: under 676,000 requests | 88818ca: under 1,800 s | 3c650ee: under 3,000 s |
| --- | --- | --- | --- | --- | --- |
| 8b3fea2 | 1,640 s | 78,000 | Passes | Passes | Passes |
| db0ea02 | 3,159 s | 991,000 | Fails | Fails | Fails |
| 88818ca | 1,629 s | 60,000 | Passes | Passes | Passes |
| 3c650ee | 1,986 s | 285,000 | Passes | **Fails** | Passes |
| f2ecef1 without the retention fix of 3c650ee | 3,363 s | 1,140,000 | Fails | Fails | Fails |
| f2ecef1 without the waiting readers of 88818ca | 1,675 s | 139,000 | Passes | Passes | Passes |

- 88818ca fixed the system, after which the original assertion passed. Removing it was needless, and left the requests unchecked.
- 3c650ee raised the timeout from 3,600 s to 6,000 s, which hid a slowdown of 22% on this seed. Seeds 2 to 6 take 1,623 to 1,650 s.
- No form of the test detected the removal of the waiting readers on the later code, although that adds 35 to 110% to the requests of seeds 2 to 6.

The strict form has both assertions and the timeout of 3,600 s. It failed on f2ecef1, so the scheduler had to change.

The fix cancels the batches that start after a worker's last message, since they would read all of its segments from the store.
The same change made the simulator's store forget the unserved requests of a failed batch, as its links already did. That lowers
the counts, so the two were checked apart:

| Scheduler | Store model | Seed 1 | Requests of seeds 1 to 6 |
| --- | --- | --- | --- |
| Fixed | Old | 1,630 s | 15,000 to 82,000 |
| Fixed | New | 1,630 s | 4,000 to 28,000 |
| Old | New | 1,652 s | 40,000 to 232,000 |

The fixed scheduler meets the original bounds on the original model. The new model alone would have met the time bound too, so a
second test bounds the requests under bursts of losses by 44,800. It measures 8,000, against 141,000 without the waiting readers
and 108,000 without the cancellation. These scenarios no longer depend on the retention fix, which has its own test in `RecoveryTest`.

## Second audit

It was done by another model that had written none of the engine, after the rework of the shuffle's format, the choice of
checkpoint targets, read-ahead, and the move to G1. Commit 1d3c30a is the code as audited; 5c35b2c adds the last fix.

### Promises and their checks

| Promise | Source | Check |
| --- | --- | --- |
| One attempt of each random stage, across all outputs | P1 | Attempt tags, sums of random values, self-joins on the salt |
| A mislabelled function is caught; nothing else is reclassified | P1, architecture | Checksum; **new:** a changed fingerprint in any other job is a violation |
| `checkpoint=always` prevents rollbacks | Operations | **New:** a rollback needs a damaged checkpoint |
| Rows equal a single machine's | P2 | Count and checksum against DuckDB |
| A submission key starts one job | API | Resubmission of a fifth of the jobs |
| Reads are atomic, never go back, and lose no commit or concurrent append | P3, tables | Every read against every outcome |
| No file of a failed attempt stays | P3 | Scans every 20 s and at the end, with 60 s allowed |
| A failure names its cause and its published tables; cancellation is safe | P4 | Codes and outputs against reads; **new:** a retried `INTERNAL` error needs a damaged file |
| A job outlives its leader and all processes | API | Every job must have an outcome |

Not checked here: P5, which [performance](../docs/performance.md) measures; query results, partitioned tables and standalone
runs under faults; and, on VMs, the REST catalog.

The old checker saw only final results, so a retry or a rollback would have hidden the bug that caused it. Its input had one file
per table and one string pattern without exceptions. Two workloads now shuffle every encoding, nested values included, from six
files of unequal sizes, which S3 scans read ahead. `--store-delay` slows the store so that checkpoints go to peers.

### Runs on one machine

Four runs at a time shared 16 cores, at a load average of up to 100. Each started jobs for 8 minutes (1d3c30a) or 6.5 (5c35b2c).

| Seed | Commit | Store, catalog, emphasis | Jobs | Affected | Faults | Reads | Committed, cancelled, failed | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 201 | 1d3c30a | File | 180 | 125 | 140 | 1,433 | 162, 18, 0 | 0 |
| 202 | 1d3c30a | File, REST | 115 | 92 | 230 | 1,269 | 102, 9, 4 | 0 |
| 203 | 1d3c30a | MinIO | 31 | 30 | 149 | 1,117 | 29, 2, 0 | 0 |
| 204 | 1d3c30a | MinIO, REST | 42 | 33 | 211 | 1,095 | 39, 2, 0 | **Stopped with one job running** |
| 205 | 1d3c30a | MinIO, 10 ms per 64 KiB | 78 | 59 | 98 | 824 | 69, 8, 1 | 0 |
| 206 | 1d3c30a | File; 30% or all of 7 workers, drains, leader kills | 146 | 99 | 61 | 1,211 | 137, 9, 0 | 0 |
| 207 | 1d3c30a | MinIO; 600,000 clicks on heaps of 200 MB | 41 | 30 | 72 | 632 | 39, 2, 0 | 0 |
| 208 | 1d3c30a | MinIO; 3,000 clicks, leader and store faults, drains | 190 | 118 | 143 | 1,292 | 174, 15, 1 | **432 late files** |
| 211 | 5c35b2c | File; 200,000 clicks | 195 | 98 | 83 | 1,392 | 182, 13, 0 | 0 |
| 212 | 5c35b2c | File, REST; 50,000 clicks | 271 | 124 | 90 | 1,329 | 254, 17, 0 | 0 |
| 213 | 5c35b2c | MinIO; 100,000 clicks | 77 | 59 | 79 | 943 | 70, 6, 1 | 0 |
| 214 | 5c35b2c | MinIO, REST; 10,000 clicks | 125 | 78 | 95 | 971 | 116, 9, 0 | 0 |
| All | | | 1,491 | 945 | 1,451 | 13,508 | 1,373, 110, 7 | |

No read saw a wrong or mixed result. 107 jobs had a rollback, 228 sent copies to peers by measurement, and 80 spilled. The faults
include 78 kills aimed at 30% of the workers, 21 of all workers and 27 of all processes. With the default checkpoint settings,
697 of the 698 jobs that were not cancelled committed. Seeds 204 and 208 were [repeated later](#repeats-after-the-last-fixes).

| Failures | Checkpoint settings | Code | Cause |
| --- | --- | --- | --- |
| 2 | Default; target `peer` | `CONSUMER_ALREADY_COMMITTED` | The harness damaged the checkpoint of a stage shared across `COMMIT`, and killed its worker |
| 3 | `never` | `CONSUMER_ALREADY_COMMITTED` | A shared random stage lost output after `COMMIT` |
| 2 | `never` | `ROLLBACK_LIMIT_EXCEEDED` | A random stage lost output four times |

### Runs on VMs

17 machines: 10 workers, 2 coordinators, the client, a MinIO for the log, and three for a sharded bucket. From the 30th second
of the first run, the clocks of a coordinator, two workers and a store were 5 to 7 minutes off. Faults came one at a time, 3 to 4 s apart.

| Seed | Commit | Clicks | Faults | Jobs | Reads | Committed, cancelled, failed | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 301 | 1d3c30a | 1,000,000 | Power loss of one or all workers, and of both coordinators (first at 4 s); pauses; partitions, also one-way and from the stores | 215 | 865 | 198, 17, 0 | 0 |
| 302 | 1d3c30a | 10,000 | Power losses, clock steps and partitions of coordinators; stores paused for 17 s | 160 | 639 | 158, 2, 0 | **918 late files** |
| 302 | 5c35b2c | 10,000 | The same schedule | 159 | 641 | 155, 4, 0 | 0 |
| 303 | 5c35b2c | 2,000,000 | Power losses of one or all workers, and of both coordinators (first at 2 s); 30% of the workers cut off; one-way partitions; pauses | 55 | 430 | 50, 5, 0 | 0 |

No `put-if-absent-probe` file appeared in a table, and the workers' disks were empty after the last run.

### Findings

| Finding | Fix |
| --- | --- |
| **Cleanup starved under frequent failovers.** A new leader queued a pass for every job of the last hour, oldest first, on four threads. With a failover every 20 to 30 s it never reached the latest jobs, whose files stayed for up to 150 s, until the faults stopped. That is within P3, but the delay grew with the job count and had no bound | 5c35b2c: first passes have their own threads, and a new leader resumes with the latest jobs. One queue ordered by age was rejected, because old jobs would never get their last pass on a busy cluster |
| A leader that took over running jobs measured the store's throughput from 1970. It reported a copy as 31,733,530 times its computation, and sent all copies to peers | fb30393: it measures from its own start |
| Damaged segments never turned `checkpoint=auto` on, since the loss rate counts only workers. With a third of a worker's files damaged every second, a deterministic job needed 194 repairs and 42 s | 4348bbc: one damaged segment turns on all copies. With the same seed, that job took 6 repairs and 5.6 s |
| In the same two trials (seed 104), a job with `checkpoint=never` had not ended when the run was stopped, after about 230 s and 100 s. Three spilling jobs failed with `TASK_RETRY_LIMIT_EXCEEDED`, because a damaged spill file counts as `INTERNAL` | Not changed; listed as limits. The retry limit is what ends a job on disks that keep failing |
| Seed 204: a deterministic job with `checkpoint.target=peer` had run for 7.5 minutes when the run hit its time limit. It had seen 62 losses on five workers and recomputed 2,849 tasks. Only a rollback moves copies to the store, and such a job has none | The loss rate was several hundred times that of P5. A job that has recomputed a whole stage now copies to the store (50fbd79) |

## A race in the standalone run's last cleanup

After the audit, `StandaloneTest.nextRunCleansUpAfterACrashAtEveryWrite` failed in the full suite with one stray manifest. A run
that cancels a job, its own or a killed predecessor's, deleted the job's files and only then stopped its threads, so a commit's preparation
could write in between. A cluster repeats its passes, but a standalone run has no later one. The run now ends its term before it deletes
(9317a08). `closingDuringACommitsPreparationLeavesNoFile` holds the write until then, and fails without the fix. For that, the tests' blocked writes
now take effect in an interrupted thread, as those of a paused process do. The older test is unchanged.

## Repeats after the last fixes

The author of these fixes ran the audit's harness and checker, unchanged, on one machine.

| Seed | Commit | Jobs | Faults | Violations |
| --- | --- | --- | --- | --- |
| 208 | 9317a08 | 236 | 147 | 0 |
| 215: as 205, for 5 minutes | 1ac50b5 | 30 | 110 | 0 |
| 204 | 50fbd79 | 43 | 161 | Every job ended, but **one failed with a wrong cause** |

That job failed with `CORRUPT_INPUT` on a sound file. The read had met a closed connection pool, and the
Parquet reader takes any untyped exception for corruption. The S3 store now reports a closed pool as `STORE_UNAVAILABLE`, which is retried
(`S3StoreTest.closedStoreIsUnavailable`). A stopping worker was blamed for the closed pool, without evidence. The likely cause is
finding 7 of the [third audit](#third-audit), whose runs saw a closed pool only on live workers with damaged files.

With that fix (9f0a00e), seed 204 ran for 5 minutes in place of 8, on 8 cores in place of 4: 126 jobs, 92 faults, no failed job and no violation.

## Third audit

It was done before release 0.2.0 by a model that had written none of the engine, and covers what the second audit left out.

### Further promises and their checks

The checks of the second audit all still run.

| Promise | Source | Check |
| --- | --- | --- |
| The pages of a result are the whole result, in its order, also across a failover | P1, P2, API | The client fetches slowly in pages of random sizes, and numbers the rows of a sorted result. Count, checksum and attempt tags |
| A query that did not succeed has no rows | Operations | Each such query is fetched, and must give `RESULT_UNAVAILABLE` |
| Commits to a partitioned table are serializable, and an overwrite replaces exactly its partitions | P3, tables | Dynamic and static overwrites and appends run concurrently on overlapping partitions. Every snapshot must be its predecessor with one job's output |
| A killed `run` publishes a table wholly or not at all, and never over a later job | P3, operations | `--standalone`: its rows may be visible, but are ordered before its exit |
| The next `run` cleans up after a killed one, and leaves a paused one alone | Operations | Concurrent runs in one warehouse; a last run, then a scan of the warehouse and the scratch directory |
| The exit code agrees with the report; SIGTERM cancels | Reference | Every run's exit code |
| A damaged disk is not an `INTERNAL` error | Operations | Every `INTERNAL` is now a violation, and `DISK_FAILED` needs a damaged file |
| A range join's index loses no pair | P2 | A workload, against DuckDB |

`HistoryCheckerTest` gives each new rule a bad history. An engine with two deliberate bugs, a result offset that is off by one and a static
overwrite that deletes nothing, was rejected in all 6 queries and all 3 such overwrites.

P5 was only read, not run. The preemption benchmark's method is sound, but it exited with 0 at any slowdown and without a kill (changed in 1ba2fdc).
Its SIGKILL resets connections, so it does not measure the detection of a silent worker.

Checked with single scripts, without a finding:

- 75 concurrent runs incremented a counter in one table while snapshots were expired; 23 were killed and 30 had a conflict. The counter equalled the number of commits.
- On MinIO, a killed run and a paused run with invisible locks were left alone at first, and fenced and cleaned after 5 minutes. The paused one then exited with code 4, and committed nothing.
- Results were deleted 10 minutes after their jobs, although the coordinator was killed in between.

### Runs

Twelve runs before the freeze (seeds 401 to 413, commits bf48dcc to 6737095) had 1,357 jobs and 677 faults. Only seed 406, standalone runs on a REST catalog,
had violations: findings 1 and 3 below, and one false alarm. The same seed passed after the fixes.

The following runs are of a2d5a08. Five at a time shared 20 cores, at a load average of about 100, and started jobs for 4 to 8 minutes.
Seeds 204 and 208 had 4 cores each, and the options that the second audit's table implies.

| Seed | Store, catalog, emphasis | Jobs | Affected | Faults | Reads | Succeeded, cancelled, failed | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 204 | `--store minio --rest-catalog --fault-interval PT2S` | 59 | 55 | 229 | 966 | 56, 2, 1 | 0 |
| 208 | MinIO; 3,000 clicks, leader and store faults, resets, drains | 122 | 79 | 122 | 1,311 | 113, 9, 0 | 0 |
| 501 | `--clicks 200000 --fault-interval PT2S` | 205 | 133 | 147 | 1,300 | 192, 13, 0 | 0 |
| 502 | `--rest-catalog --clicks 50000 --fault-interval PT2S` | 239 | 140 | 180 | 1,357 | 226, 13, 0 | 0 |
| 503 | `--store minio --clicks 100000` | 184 | 99 | 104 | 930 | 176, 7, 1 | 0 |
| 504 | The same with `--store-delay PT0.01S` | 143 | 81 | 103 | 836 | 133, 10, 0 | 0 |
| 505 | `--store minio --clicks 600000 --worker-heap 200m` | 76 | 58 | 126 | 828 | 70, 6, 0 | **1: finding 7** |
| 506 | MinIO, REST; partitions and queries, mostly leader and catalog faults | 181 | 129 | 139 | 1,501 | 166, 15, 0 | 0 |
| 507 | Standalone; file | 167 | 132 | 132 | 1,079 | 86, 21, 0 | 0 |
| 508 | Standalone; MinIO | 148 | 121 | 121 | 946 | 82, 12, 0 | 0 |
| 509 | Standalone; file, REST | 191 | 140 | 140 | 1,052 | 107, 23, 0 | 0 |
| 510 | File; 30% or all of 7 workers, drains, leader kills | 226 | 108 | 50 | 935 | 216, 10, 0 | 0 |
| All | | 1,941 | 1,275 | 1,593 | 13,041 | 1,623, 141, 2 | 1 |

The other 175 jobs are standalone runs that a signal ended before their report. 68 jobs had a rollback, 64 spilled, and 299 reported a commit to the partitioned
table. A coordinator had a fault during 54 of the 180 fetches. One failure is `ROLLBACK_LIMIT_EXCEEDED` with `checkpoint=never`, and the other
`CONSUMER_ALREADY_COMMITTED` after a damaged checkpoint. None of the 814 ended and uncancelled jobs with default checkpoint settings failed.

On 17 VMs, laid out as in the second audit, the clocks of two workers and a store were 4 to 5 minutes off, and that of one coordinator was ahead.

| Seed | Catalog, clicks, coordinator's clock | Faults | Jobs | Reads | Succeeded, cancelled, failed | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| 601 | Directory, 1,000,000, 5 minutes | 32: power loss of one or all workers, pauses, partitions (also one-way), clock steps; no job saw a failover | 89 | 568 | 88, 1, 0 | 0 |
| 602 | REST, 10,000, 5 minutes | 30: power losses, pauses, partitions and clock steps of coordinators; lost catalog replies; paused stores | 386 | 1,124 | 174, 13, 199 | **199: finding 8** |
| 603 | Directory, 10,000, 5 minutes | 7, mostly of coordinators | 101 | 381 | 98, 3, 0 | 0 |
| 604 | REST, 10,000, 20 s | 7, mostly of coordinators; no catalog reply for 33 s | 123 | 447 | 122, 1, 0 | 0 |

No read saw a wrong or mixed result, and no run of a2d5a08 left a stray file.

### Findings

| | Finding | Found by | Fix |
| --- | --- | --- | --- |
| 1 | A killed `run` with a REST catalog, or without `--warehouse`, left its files in the table permanently. Its log was in the scratch directory, which the next run deleted unread | Reading; seed 406 | c165c6f: the next run replays that log |
| 2 | A fetch that outlasted the retry timeout failed at its second interruption, and a paused leader stalled a fetch for 2 minutes | Reading | 320b5b2: arriving rows restart the timeout, and the first waits are short |
| 3 | Of two jobs that created one REST table, the slower submit failed with `STORE_UNAVAILABLE` | Seed 406 | 319db5a: it plans against the new table |
| 4 | `cluster stop` with a stale state file signalled another cluster's process that had the same id | Reading; a script | 5c17ed4: it compares start times |
| 5 | A paused worker of a killed `run` resumed after the next run's cleanup, and left a file in 2 of 8 trials | A script | ebf5564: the kernel kills it with its parent; 0 of 8 |
| 6 | A missing or damaged later file of a result was reported as `COORDINATOR_UNAVAILABLE` | A script | 40850b6: the client gets the cause |
| 7 | A segment was damaged while its memory mapping was uploaded, which raised an `InternalError`. The HTTP client shuts its pool down on any `Error`, so the worker stayed registered and failed 38 batches with `STORE_UNAVAILABLE` until another fault killed it | Seed 505 | 7317620: checkpoints read into a buffer, and the pool is rebuilt after an `Error` |
| 8 | Iceberg's REST server refuses a snapshot that is over a minute in its future. With the leader's clock ahead, jobs failed at their commit with `TABLE_UNSUPPORTED`, the wrong cause | Seed 602 | bef28c1: the catalog's `Date` header limits the snapshot's time |

The old checker would have missed finding 7, since it excused an `INTERNAL` error whenever a file had been damaged.

### Repeat on bef28c1

Up to five runs shared 16 cores. Repeated seeds kept their options, and seed 602 its clocks and fault schedule.

| Seed | Configuration | Jobs | Affected | Faults | Reads | Succeeded, cancelled, failed | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 204 | As above | 296 | 171 | 225 | 1,553 | 283, 11, 2 | 0 |
| 208 | As above | 265 | 112 | 123 | 1,561 | 254, 11, 0 | 0 |
| 505 | As above | 104 | 80 | 123 | 1,014 | 97, 7, 0 | 0 |
| 521 | `--rest-catalog --clicks 100000 --fault-interval PT2S` | 153 | 95 | 140 | 993 | 144, 9, 0 | 0 |
| 522 | `--store minio --rest-catalog --clicks 50000` | 221 | 75 | 92 | 891 | 210, 10, 1 | 0 |
| 523 | Standalone; MinIO, REST | 151 | 110 | 110 | 786 | 87, 17, 0 | 0 |
| 524 | `--clicks 200000` | 225 | 104 | 80 | 1,125 | 215, 10, 0 | 0 |
| 602 | VMs, as above | 407 | 30 | 30 | 1,147 | 392, 15, 0 | 0 |
| 605 | VMs; REST, 400,000 clicks, coordinators 5 minutes ahead and 3 behind | 100 | 29 | 12 | 528 | 90, 10, 0 | 0 |
| 606 | VMs; directory, 100,000 clicks, the same clocks | 39 | 13 | 4 | 205 | 37, 2, 0 | 0 |
| All | | 1,961 | 819 | 939 | 9,803 | 1,809, 102, 3 | 0 |

The three failed jobs had `checkpoint=never`, and named their cause.

### Two runs that still fail

Seeds 511 and 512 were built to hit finding 7. Every 0.7 s they damage a third of the files of one of three workers:

```sh
bin/fault-test --directory DIR --seed 512 --store minio --store-delay PT0.02S --faults DAMAGE_WORKER_FILES --fault-interval PT0.7S \
  --workloads LARGE_RANDOM_STAGE,ENCODINGS,PARTITION_OVERWRITE --workers 3 --jobs 1000 --duration PT2M
```

| Commit | Jobs of both seeds | Faults | Batches that met a closed pool | Jobs that had not ended after 10 minutes |
| --- | --- | --- | --- | --- |
| a2d5a08 | 33 | 1,735 | 50, on one worker of seed 512 | 2 |
| bef28c1 | 20 | 1,733 | 0 | 2 |

The race is rare, so its absence here is weak evidence; the stronger one is that the mapping is gone.
All four runs exit with 1. In each, one deterministic job with `checkpoint=never` exceeded the harness's timeout, and committed once the faults stopped.
The checker does not compare the rows of a job without an outcome. The engine's own timeout is 30 minutes, a [stated limit](../docs/reference/guarantees.md) of P4,
and no run waited for it. Neither the engine nor the harness was changed for this.

**Both pass now, with the harness unchanged.** The stuck job had run 14,000 batches for 4 MB of segments. A file lived about 5 s, and a repair needs all segments of its input intact at once, through three stages.
Copying despite `checkpoint=never` would have ignored the user's setting. Instead, a worker whose disk has damaged a segment keeps that job's new segments in memory too, within half of its fetch budget.
Other jobs still read from disk, so the harness's damage still reaches them. The seeds then ran 40 and 43 jobs with 0 violations, and every committed job's rows were compared. In each, one random job
with `checkpoint=never` fails with `ROLLBACK_LIMIT_EXCEEDED`, which is its promised outcome. Output beyond that memory on such disks still ends with `NO_PROGRESS`.

### Wrong guesses

- In seed 406 a paused run ended as `CANCELLED` without a request. The shell that had started the harness in the background exited at that moment. A test
  with another program showed that a stopped process then gets SIGHUP and SIGCONT. Later runs kept their shell or had their own session.
- The first script for finding 4 gave the stale id to a `lineal query`, which survived. It took a second cluster to reproduce it.

## Fourth audit

It was done by a model that had written none of the engine, after late materialization, the packed identifiers of the shuffle,
streamed Parquet pages, the new string writer, the exchange API and the division of the leader's state.

### Promises about the changed parts

| Promise | Source | Check |
| --- | --- | --- |
| A row id survives recomputation and rollback; attempt tags agree | P1, P2, architecture | `LATE_ATTRIBUTION` in the harness; the main job with a kill in each stage |
| The late plan returns the rows of the shuffled plan | Architecture | Generated scripts against DuckDB; `always` against `never` |
| A user function runs once per row, and all outputs see one draw | P1, functions | A counting function and `RAND()` in a view with two outputs and a `COMMIT` between them |
| Both scans read the pinned version | P2 | A file is rewritten, replaced or deleted before the lookup; a job overwrites its own input |
| No string pattern changes a value; other engines read the output | P2, formats | Strings of random shapes, read back with DuckDB and pyarrow, with their bounds |
| Corrupt input is detected as far as its format allows | P2, formats | Flipped bits in small and streamed pages, against pyarrow |
| Atomic reads, no stray files, named failures; invariants 1 to 8 through their effects | P3, P4 | The harness's earlier checks |

Not checked: P5, VMs and standalone runs under faults.

### Fault runs

Seeds 701 to 704 ran on 28efe8cb with `--workers 4 --jobs 1000 --duration PT3M`, on a shared machine at a load average of up to 85.
"Realistic" is `--workloads LATE_ATTRIBUTION,REALISTIC_ATTRIBUTION,LATE_ATTRIBUTION,ENCODINGS --clicks 200000 --clients 3`.

| Seed | Further options | Jobs | With a rollback | Faults | Reads | Succeeded, cancelled, failed | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 701 | Realistic, `--fault-interval PT2S` | 142 | 5 | 69 | 605 | 137, 5, 0 | 0 |
| 702 | Realistic, `--store minio` | 30 | 4 | 50 | 376 | 24, 6, 0 | 0 |
| 703 | `--clicks 100000 --fault-interval PT2S` | 176 | 8 | 62 | 796 | 167, 9, 0 | 0 |
| 704 | `--store minio --rest-catalog --clicks 50000` | 71 | 1 | 63 | 541 | 70, 1, 0 | 0 |
| 705 | As 701 with `WINDOWS` too, for 2 minutes, on 3b71cf49, after the fix below | 72 | 6 | 49 | 434 | 66, 6, 0 | 0 |
| All | | 491 | 24 | 293 | 2,752 | 464, 27, 0 | 0 |

The main job also ran on 3 million realistic clicks (seed 90417) and three workers. Each run killed one worker while one stage
had running tasks, and was checked with the data generator's DuckDB reference.

| Commit | Plan | `checkpoint` | Stages, one run each | Runs with a rollback | Wrong outputs |
| --- | --- | --- | --- | --- | --- |
| 28efe8cb | Late | `auto` | 10 | 0 | 0 |
| 28efe8cb | Shuffled | `auto` | 9 | 0 | 0 |
| 6b356fe9 with the fix below | Late | `never` | 10 | 5 | 0 |

### Differential runs

| Input | Runs | Differences |
| --- | --- | --- |
| Hive partitions with empty files, mixed codecs and nested columns | 104 scripts of up to 10 outputs over two shared views: joins of every kind, grouping sets, windows, set operations, `COMMIT`, sorted and partitioned writes, 1 to 900 tasks. Their plans had 295 lookups | 0 |
| An Iceberg table with renamed, dropped, re-added and widened columns and a changed partitioning | 14 outputs with two task counts, 2 outputs with 60,000 tasks | 0 |
| 3 million clicks | A lookup above a join with three skew splits | 0 |
| 120 columns of 40,000 strings | Shuffled into 1, 50 and 3,000 partitions, sorted and filtered | 0 |
| Pages of 12 MiB | Three codecs with three encodings, in 1 and 23 tasks | 0 |
| A small Snappy page | 300 flipped bits, of which pyarrow refused 63 | 0 |
| Streamed pages | 10 flipped bits that pyarrow refused, each with a full scan and a lookup | **1** |

### Finding

**A damaged streamed page could be committed.** Only the batch that read a page's last value verified its size and checksum, but a lookup
stops at its last row id. One flipped bit changed the length of a Snappy element, which shifted all later strings. A full scan failed with
`CORRUPT_INPUT`; the late plan succeeded with 31,244 wrong URLs in 39,999 rows.

Now a batch verifies each page that it leaves: at the next row group, the next file and its own end. Leaving this to the next batch would be
cheaper, but that batch may read nothing. Scanning the URLs of 3 million clicks took these CPU seconds, in alternating runs on the busy machine:

| Tasks | Before | After |
| --- | --- | --- |
| Default | 6.3, 7.1, 3.5 | 5.5, 4.4, 4.4 |
| 60,000, which divide the pages | 6.8, 4.8, 7.7 | 8.0, 8.5, 10.1 |

### Wrong guesses

Three differences came from the reference. DuckDB sorts NULL last in a window's `ORDER BY`, where Spark sorts it first. And DuckDB 1.5.1
answered a lone `MIN` of a Parquet string column with only its first 8 bytes. With `NULLS FIRST` and the true minimum, both results agreed.
DuckDB also gives a grand total for a `ROLLUP` of no rows, where Lineal and Spark 4.3 give no row.

### Repeat on the final code

The same scripts ran at `71ef06de`, after the break-even rule and the new checkpoint rule. The checker now excuses `ACCESS_DENIED` and `DISK_FAILED` only while
the fault that can cause them lasts.

| Seed | Store and workloads | Jobs | Faults | Violations |
| --- | --- | --- | --- | --- |
| 801 | Files; realistic, late and seeded attribution | 138 | 63 | 0 |
| 802 | MinIO; the same | 101 | 56 | 0 |
| 803 | Files; all workloads | 277 | 79 | 0 |
| 804 | MinIO and a REST catalog; all workloads | 207 | 54 | 0 |
| 805 | MinIO; three of ten workers broken throughout, beside the bad queries | 67 | 3 | 0 |

The main job on 3 million realistic clicks matched the reference after a worker kill in each of its ten stages. Thirty more generated scripts (seeds 301 to 330,
at `8de8757d`) agreed with DuckDB. The repeat did not cover test VMs or standalone runs.
Stress seeds 511 and 512 still fail: a job of each did not end within the harness's 10 minutes, so its rows were not compared.

### Review of the changed fault tests

A model that did not write the changes found `HistoryChecker.hasLastingFault` stricter than its predecessor, one of the five scripted tests that became
`GrayFailureTest` as strict, three weaker and one missing, and the new wait in `BrokenWorkerTest` satisfied by any slow worker at any time. The tests now have
the lost checks again and pass without a product change; the restored test of a stage's only batch follows the break-even rule, in which CPU time decides and input size does not.

## Fifth audit

A model that wrote none of the code tested the combinations of features that were written side by side: row-level statements,
delete files, the shared filter, co-partitioning, digests, prefetch and the input cache.

### Differential runs

Spark 4.1 wrote three tables with position and equality deletes, a widened column, a dropped and re-added column, and two or three partition specs.
They had 40,000 rows before their deletes, except for one of 800,000 on MinIO. Most jobs had `join.shared_filter`, `shuffle.copartition` and
`scan.late_materialization` forced on. The builds were the commit before the fix below, with the fix, or 9db1f046, which is f3a90ca3 before a rebase.

| Run | Reference | Size | Differences |
| --- | --- | --- | --- |
| Scripts of one to three `DELETE`, `UPDATE`, `MERGE` or `INSERT` statements; files, and MinIO with heaps of 172 MiB | DuckDB | 516 jobs, 80 expiries; at least 11 jobs spilled | 0 |
| Variants of the main job on those tables on MinIO, as a write or a `MERGE` source | DuckDB | 190 jobs: 91 with a lookup, 68 with a digest, 83 with a Bloom filter, 63 co-partitioned | 0 |
| Generated queries on small Parquet files | DuckDB | 2,100, of which 346 were empty | 0 |
| Four clients that change one table during expiry; files and MinIO | The statements that reported success | 370 commits, 306 conflicts, 13 expiries | 0 |
| Rewrites of nested types, early dates, widened partition columns and imported files, then expiry | Spark reads the result | 3 tables | 0 |
| `GROUP BY window()` in two time zones | Spark | 28 queries | 0 |

### Finding

The planner tracks writes by name. The catalog refused a second `--table` name of a written table only at its first use, so a name that
the script had already read kept the old rows. `DELETE FROM t ...; DELETE FROM u ...` committed its first half and then reported a conflict with itself.
A read or write under a second name after a write is now refused (`TableAliasTest`). Combining writes by location would also work, but two names can have different options.

### Wrong guess

Forcing a setting does not show that its rule applies. The first run's plans had no lookup, digest or Bloom filter, since a rewrite ends in a `UNION`
and its sources had no shared view. The variants of the main job were added for that reason. No row-level statement's plan had a lookup.

### Fault runs

The harness now forces the shared filter in four of seven jobs, besides co-partitioning in two of five. Seeds 901 to 903 ran with `-ea:io.lineal.core...`, which overwrites
recycled buffers. Seed 904 did not start, because two builds of the audit shared a directory.

| Seed | Commit | Store and workloads | Jobs | Faults | Failed jobs | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| 901 | 9db1f046 | Files; realistic | 16 | 51 | | 0 |
| 902 | 9db1f046 | MinIO, REST; row-level | 40 | 44 | 9 `COMMIT_CONFLICT` | 0 |
| 903 | 9db1f046 | MinIO, REST; realistic | 35 | 35 | | 0 |
| 911 | ea9d5d5b | Files; realistic | 112 | 65 | | 0 |
| 912 | ea9d5d5b | MinIO, REST; row-level | 111 | 57 | 30 `COMMIT_CONFLICT` | 0 |
| 913 | ea9d5d5b | MinIO, REST; realistic | 89 | 59 | 2 `ACCESS_DENIED`, while a worker had bad credentials | 0 |
| 914 | ea9d5d5b | Files; row-level | 125 | 74 | 37 `COMMIT_CONFLICT` | 0 |
| 921 | 98274149 | Files; all workloads | 152 | 67 | 2 `COMMIT_CONFLICT` | 0 |
| 922 | 98274149 | MinIO, REST; realistic and row-level | 69 | 41 | 3 `COMMIT_CONFLICT` | 0 |
