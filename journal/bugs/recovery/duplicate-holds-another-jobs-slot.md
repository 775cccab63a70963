# The duplicate of a long task holds the only slot that another job could use

Found by a model that repeated an earlier script (`recovery-5`) on a loaded machine. Two workers had one slot each, and one job had a single task of hours. The other job completed no task in the script's last 80 s.

**Cause.** A task that gets less than half of a processor counts as delayed, and gets a duplicate. Both executions then keep their slots until one ends. The failed run's log shows only that both slots were busy; the simulator reproduces the stall with this cause.

**Fix.** Once a job has waited 5 s without any slot, each batch with several advancing executions keeps only the one with the most steps. That one gets no further duplicate while it advances and another job runs.

With six busy loops and two copies of the script on four cores, both runs without the fix stopped at 54 of 200 tasks. Both runs with it kept advancing: one succeeded after 90 s, and the other had 171 tasks when the script's 90 s ended.

| Option, not built | Obstacle |
| --- | --- |
| No duplicate while other jobs run | The other job may arrive later, and a hanging batch needs its duplicate |
| Always cancel the later execution | A hanging original would never be replaced while other jobs wait |

**Cost.** The execution with the most steps may be on a slower worker, [by a factor of 2 at most](preemption-keeps-the-slow-execution.md). A job that runs alone is not affected.

Tests in `SlotSharingTest`: `duplicatesOfEndlessTasksYieldTheirSlotsUntilAWaitingJobEnds`, `theDuplicateOfAHangingBatchKeepsItsSlot` and `aBatchThatHangsAfterItsDuplicateHasYieldedGetsAnother`.
