# After a failover, the last stage takes up to four times as long

Found on [100 machines](../../limits-on-100-workers.md) that lost 20% of their workers and the leader. The last stage took 12 to 33 s instead of 9.

| Cause | Fix | Test |
| --- | --- | --- |
| A stage of an earlier leader had no owners. Its lookups ran anywhere, missed the input caches, and queued for two servers of the store for 20 s | A resumed lookup gets the scan's workers as owners, from the log | `ResumedLookupTest` |
| A new leader took all registrations of its first seconds for the start of a cluster, so cold replacements got full batches | A leader that resumes accepted work knows that a process without jobs is new | `NewWorkerTest.aNewLeaderTellsAReplacementFromTheOlderWorkers` |
| A replacement inherited a range, and took half of it at once: 112 tasks, for 10 s | Its batches follow its speed | None alone |
| Its queued batch waited 12 s beside 99 idle workers, because no single one would finish it sooner | Such a batch is divided | None alone |
