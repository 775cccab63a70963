# The cache job of an interrupted action survived a failover

- **Found by** a model tester.
- **Symptom.** `interruptTag` was confirmed around a leader's death, and the action raised `OPERATION_CANCELED`. Its cache job ran to its end.
- **Cause.** Actions share a cache job, so its key has no tag. Only the waiting operation cancelled it, and the next leader has none.
- **Fix.** The operation's record names the cache entry for which it waits, and the interruption cancels that entry's job before it is confirmed. The entry gets another id, so a repeated interruption cannot cancel a later job.
- **The same area.** An action that had started the job failed if another waiting action was interrupted. It now starts the job again, as the others do. This has no test.
- **Test.** `test_the_next_leader_cancels_the_cache_job_of_an_interrupted_tag` in `test_failover.py`.
- **Cost.** One write of the session's record for each cache job after an action's first.
