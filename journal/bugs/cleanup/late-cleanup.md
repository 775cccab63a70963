# Invisible files stayed for over 10 minutes

No script. Found by models that audited the promises and read the design.

| Case | Fix | Test |
| --- | --- | --- |
| A worker writes over an hour after its job's end and dies; or a failover ends restarted passes | The leader sweeps the cleaned jobs that met a fault every 8 minutes, while the log has them. That needs no record | `LateCleanupTest`, `JobRetentionTest.aNewLeaderRepeatsThePassOfACleanedJob` |
| Slow repeated passes held all four threads | While they are slow and half of the heap is free, four more start each second, up to 256. A larger fixed pool could load that many tables' metadata at a takeover | `StrayFileTest.newLeaderCleansAJobBesideManySlowPasses` |
| A job whose location denies listing stayed in the log for ever | It leaves after 30 days and 20 failures in a row. No process can delete files that it may not list | `LateCleanupTest.forgetsAJobWhoseCleanupAlwaysFails` |
| A result outlasted its retention by the duration of a pass, or by up to a minute | The pass is due at the expiry | `JobRetentionTest.aSlowPassDoesNotPostponeTheDeletionOfAResult` |

These cases were narrowed later.

| Case | Fix | Test |
| --- | --- | --- |
| A worker returns over a day, or 1,000 jobs, after its job's end | The log keeps the cleanup record of the last 1,000 such jobs for 30 days | `LateCleanupTest` |
| A standalone run is killed while another runs in its warehouse | A live run looks for free locks every 20 s. It ignores heartbeats, which are all old after an outage of the store | `StrayFileTest.liveRunCleansARunThatIsKilledBesideIt` |
| The live run's one attempt fails, or the killed run was on another machine | After each 2 minutes in which its own heartbeat had no gap, a live run repeats the whole check of its start. Other runs have renewed their heartbeats by then | `AbandonedRunsTest` |
| A worker is killed and not replaced, beside live workers on its data directory | Each worker looks for free locks every minute | `WorkerTest.deletesTheDirectoryOfAWorkerThatDiesLater` |

**Cost.** Up to 172 more passes for a job that met a fault, for at most 2,000 jobs. One listing per standalone run and 20 s.

**Still open.**

- A worker that writes after those limits. It cannot safely delete the file itself once it has sent its report, because it cannot know whether that arrived.
- A killed standalone run with no other run. Its workers die with it. A detached watchdog would die with the container or machine, which is the usual kill. A cluster's leader does not clean it, since it would use its credentials on a log that any writer of the warehouse can supply.
- The same with a lost scratch directory. The next run sees only a job directory that no snapshot names, as it would for a live job on another machine, and deletion by age could delete the files of a commit.
