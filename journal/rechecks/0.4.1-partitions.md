# Recheck of the scheduler's and the leader's changes for 0.4.1

A model that wrote none of them ran separate processes on four cores, with up to four clusters at once. The times therefore show no speed.

## Found

| Bug | State |
| --- | --- |
| [The sides of a partition alternated](../bugs/recovery/partition-sides-alternate.md) | Fixed |
| [A local cluster's port could be taken](../bugs/command-line/cluster-port-taken-before-its-bind.md) | Fixed |

## Held

| Check | Runs | Result |
| --- | --- | --- |
| Earlier scripts for partitions and restores, before the two fixes | 11 | Ten pass. That for [a waiting retry](../bugs/recovery/retry-waits-for-partitioned-workers.md) fails its set-up, because it waits for an exclusion to expire during the cut. Without that wait it passes |
| Eight workers with TLS: three sides, four sides, random cuts that flap every 5 s, a failover, a drain of the remaining side, two workers of the larger side without the store | 6 jobs | Verified rows, in at most 2.1 times the failure-free time. Exclusions ended within 4 s of the cut |
| Overload with TLS: each worker stopped for up to 0.7 s at a time, 70% of the time | 3 jobs | No exclusion |
| 70 concurrent queries in three pools, half with `rand()`, through two kills, a pause, a drain and two failovers | 140 jobs | All rows right, after 34 rollbacks. None starved, also in a pool of weight 1 beside one of 20 |
| `--state` moved under 30 pending queries, with live workers | 2 | All 30 results right in the run where all were still pending. In the other, 16 were unavailable. About as many had ended before the move, whose results need the documented link |
| Log entries above 12,000 bytes rejected | 12 inserts | 89 parts, with 4 leaders killed and 10 replies lost between parts. Each row exists once after a restart |
| A listing of 120,000 files exhausts a heap of 128 MiB in planning | 2 | One leader ended each time. The next refused the resend, and ran other jobs |
| The progress timeout with a failover every 5 s | 2 | A task of 29 s survived a timeout of 8 s. A job without workers failed after 48 s and six failovers, with a timeout of 20 s |
| SIGINT, SIGTERM, SIGHUP and SIGQUIT to `run --workers=2` or its group, and `nohup` | 22 | Exit code 3 and a `CANCELLED` report. The job succeeds after SIGQUIT, and after SIGHUP under `nohup` |

## Changed tests

These verdicts come from reading the changes.

| Test | Verdict |
| --- | --- |
| `WorkerLossTest`, `RealisticWorkerLossTest` | Stricter. The assertions are the same, and no run with a kill is repeated. The cases with prefetching accept no rollback, but not a partial one, and check the rows |
| `DirectoryRemovalFaultTest` | As strict. It pauses before each of the now six writes, and their count is exact |
| `ConcurrentWrites` | Stricter, since it also races the commit request. It excuses one sequence number without a snapshot per raced write, and compares rows as before |

## Not tried

A real heap exhaustion in a commit, more than eight workers, and a saturated store during a partition. The owners of a resumed lookup, replacement workers and divided queued batches ran only as part of the failovers above, without a check of their own.

## A lead from an earlier script

`recovery-5` failed once, at a load of about 100 on 32 cores, and passed three runs after it. Both workers ran one batch for 90 s while the short job finished no task. Probably the other job's only task, which takes hours, was duplicated onto the
replacement because the load delayed it. No batch is preempted, so a duplicate would hold that slot until the task ends. The log does not have that job's timeline, and nothing was changed.
