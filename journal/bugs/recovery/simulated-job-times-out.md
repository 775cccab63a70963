# Six simulated schedules failed

Found by the simulator on the seeds 63,000,000 to 63,999,999, at commit `0d4c1590`.

## A stopping job freed a segment (63644989)

- **Symptom.** Invariant 8: the only copy of a segment was freed although its consumer was incomplete.
- **Cause.** After a restore of the log, a stopping job searched its tables and adopted the consumer's commit. The input then counted as unneeded. No task would have read it.
- **Fix.** A stopping job frees only checkpointed segments. The checker is unchanged.
- **Cost.** Those segments stay until the search ends.
- **Test.** `ScenarioTest.stoppingJobKeepsItsNeededSegments`.

## `NO_PROGRESS` without a cause (five seeds)

The checker was wrong. In each schedule a long task loses its worker, and its repetition does not reach the earlier position within the timeout of 30 s,
because for much of that time every worker is dead, paused or draining. In 63242003, for example, the only worker dies at 21.7 s, and its replacement is paused twice.
No task processes new rows, so the documented result is `NO_PROGRESS`. The checker accepted that only after 15 s of repeated computation.

- **Fix.** The checker adds the time without any usable worker since the job's last new computation, which it samples from the simulated processes.
  Time in which any worker could run a task still excuses nothing.
- **Not chosen.** Stopping the timeout while no worker is registered: a job on a cluster without workers would never end.
- **Test.** `ScenarioTest.timeWithoutWorkersCountsTowardTheProgressTimeout`.

## Invariant 9 after the loss of an owner (90457202)

The only failure among the next 1,000,000 schedules, from seed 90,000,000. A task of 18 s had been queued for 15 s behind its job's running batches, within its limit of 15 s plus three task durations.
Then their worker lost power. One second later the checker applied the limit of a job without running batches, 15 s, to the whole wait.

- **Fix.** The checker counts the wait without a running batch separately. Both limits are the documented ones, and the longer still covers the whole wait.
- **Test.** `ScenarioTest.lossOfAnOwnerDoesNotShortenTheEarlierWaitsLimit`.
- **Queued retries.** The queued task was a retry, without prefetched input, and was treated as owned because its stage had owners. Each execution now records whether its own tasks had an owner,
  and an idle worker takes any other at once (`OwnershipTest.anIdleWorkerTakesAQueuedRetry`).

## `NO_PROGRESS` just before a heartbeat (92081696)

- **Refuted.** No queued retry waited beside an idle worker: the cluster has one slot.
- **Cause.** The checker was wrong. The task passed its earlier position after 44 s, less than one heartbeat before the timeout. The checker forgot the outages at that moment, which the leader could not know of.
- **Review.** A model that had not written the two changes above checked them. Counting outages agrees with the documented timeout, and the two limits of invariant 9 are the documented ones.
  But repeated computation was never reset, so 15 s of it excused any later `NO_PROGRESS` of that job.
- **Fix.** Both causes count from the last heartbeat with new computation that a leader received, until a leader decides to stop the job.
- **Failed attempt.** Counting until the client hears of the end failed 3 of 100,000 schedules, whose heartbeat arrived during the log write.
- **Test.** `ScenarioTest.progressThatArrivesAfterTheTimeoutEndsNoStall`.

## A paused worker counted as usable (101528645)

The only worker was paused for 18 s, and the checker reported a wait beside a usable slot. While every idle worker is paused, that wait now neither grows nor restarts (`ScenarioTest.aPausedWorkerHasNoUsableSlot`).

## An inherited stall outlasted new rows (101300435)

Found by the stricter checker, and [fixed](stalls-add-up-across-failover.md).

## The checker takes the end of a repeated task for new rows (101908127)

First attributed to the inherited stall, but the job processes no new rows from 17.4 s to 50.1 s, so its `NO_PROGRESS` is correct.

- **Cause.** A batch of two tasks of 14,585 ms was lost after 17,200 ms. The checker recorded its step from 14,400 to 14,800 ms only for the second task.
  It then took the last 185 ms of the first task's retry for new computation.
- **Fix.** A second model confirmed the cause in the trace. `SimulatedClient.recordComputation` now records a step for every task that it spans, and counts it as repeated only if none is new.
- **Not chosen.** Marking only the previous task as complete. That misses steps over three or more tasks, and never credits a task's new end if the next task's start is repeated.
- **Tests.** `ScenarioTest.checkerCountsTheRepeatedEndOfATaskAsRepeated`, `SimulatedClientTest`.

## The checker added up outages across successful batches

Found by a model's review. Only a heartbeat ended a stall, so outages between batches that were too short for one could excuse a false `NO_PROGRESS`.
The first acceptance of a task in a stage attempt now ends it too, as in the leader (`SimulatedClientTest`). With both changes, 50,000 schedules from seed 104,000,000 pass; 75 of them have a `NO_PROGRESS`.

## 1,000,000 schedules from seed 102,000,000

Ten failed, on a working copy shortly before commit `d2d0d24b`. All ten pass now and are in `ScenarioTest`.

| Seeds | Cause |
| --- | --- |
| 102218153 | The checker counted a paused worker as usable |
| 102004433, 102232817, 102550034, 102571499, 102712859, 102857213, 102866771, 102991919, 102992354 | An inherited stall outlasted new rows |
