# Invisible files stayed for over 10 minutes

No script. Found by models that audited the promises and read the design.

| Case | Fix | Test |
| --- | --- | --- |
| A worker writes over an hour after its job's end and dies; or a failover ends restarted passes | The leader sweeps the cleaned jobs that met a fault every 8 minutes, while the log has them. That needs no record | `LateCleanupTest`, `JobRetentionTest.aNewLeaderRepeatsThePassOfACleanedJob` |
| Slow repeated passes held all four threads | While they are slow and half of the heap is free, four more start each second, up to 256. A larger fixed pool could load that many tables' metadata at a takeover | `StrayFileTest.newLeaderCleansAJobBesideManySlowPasses` |
| A job whose location denies listing stayed in the log for ever | It leaves after 30 days and 20 failures in a row. No process can delete files that it may not list | `LateCleanupTest.forgetsAJobWhoseCleanupAlwaysFails` |
| A result outlasted its retention by the duration of a pass, or by up to a minute | The pass is due at the expiry | `JobRetentionTest.aSlowPassDoesNotPostponeTheDeletionOfAResult` |

**Cost.** Up to 172 more passes for a job that met a fault, for at most 1,000 jobs.

**Still open.**

- A worker that writes after its job has left the log. The leader no longer knows the job's tables or commits. The worker is alive, and could delete the files of a batch that it never reported; that was not built.
- A killed standalone run. Its workers die with it, so no process is alive until the next command. A detached watchdog would die with the container or machine, which is the usual kill.
- The same with a lost scratch directory. The next run sees only a job directory that no snapshot names, as it would for a live job on another machine, and deletion by age could delete the files of a commit.
