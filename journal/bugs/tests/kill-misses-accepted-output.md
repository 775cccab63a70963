# A test's kill missed the accepted output

**Found by** CI: `DataFrameTest.keepsCachedRowsThroughKills` failed with "the kills during these writes never lost needed output". Its rows were right.

**Cause.** The test paused both workers after a job's first accepted batch, and killed the one with the most bytes on its disk. That need not be the holder of that batch. The test allowed three rounds.
In three rounds on 4 cores, the kills during the second and third write lost nothing in 6 of 6 jobs, with 4 to 7 of 128 tasks complete. Their rows equalled the first table's, so no output was missing.
The product has no fault: when the victim does hold accepted output, the same jobs report 112 checkpoint reads and 1 rollback.

**Replacement.** A Python function blocks each job's last stage, whose input is then complete. The victim is the worker with the most bytes in the segments of that input.
Prefetching and copies on peers are off, so the other worker cannot have the lost rows.

| | Before | Now |
| --- | --- | --- |
| Faults | A worker and the leader, twice; `unpersist` and a worker | The same |
| Loss of needed output | In one of three rounds | In the only round, for each write |
| Checks of rows and cache files | Each round | The same |
| Time of the kill | After the first batch | After all stages but the last, so the salts exist too |

That round takes 33 s on 4 cores, and three of the old ones took 65 s. A [recheck](../../rechecks/0.4.1-scheduler.md) added a round with the default settings, whose kills follow each job's first task and need not lose output.

## The same mistake in `WorkerLossTest`

A model found both cases by reading; neither failed. `KilledRun` needed the first of its ten runs in 26 of 26 cases on 4 cores.

| Case | Could miss because | Now, with the same assertions |
| --- | --- | --- |
| A kill in the first stage, with and without checkpoints | The oldest worker held 2 of 12 tasks in both measured runs, and the others can complete half of the stage without it | The victim has the most bytes of that stage |
| `checkerRejectsNullsWhenRollbackIsDisabled` | The survivors could have prefetched all remaining salts | As in the other kills of the last stage: no prefetching, and the victim has the most salts and a running batch |
