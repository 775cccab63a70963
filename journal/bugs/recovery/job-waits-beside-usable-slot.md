# A job waited beside a usable slot

Found by the simulator's invariant 9, on 4 of 200,000 schedules from seed 60,000,000. None was shown on real processes.

| Seed | Cause | Fix |
| --- | --- | --- |
| 60149831, 60152366 | Each job's messages wait for its own log records, so a worker started batches in another order than the leader assumed. A queued batch counted as running, and its job failed with `NO_PROGRESS` | A heartbeat corrects the leader's queue |
| 60139664 | A job's last task stayed with an owner that ran another job's long batch | A job that runs nothing ignores its owners |
| 60053816 | An isolated job kept the only worker for a whole stage | It yields the last worker to a job that has waited 5 s longer |

The first version of that last fix failed 6 of 45,000 new schedules. A reservation that had to yield stayed in place, so its worker was idle (61017719).
A job whose batches ran between two reviews seemed to wait forever, so no reservation was made (61015334).

Test: `ScenarioTest.jobAdvancesBesideOtherJobs`.
