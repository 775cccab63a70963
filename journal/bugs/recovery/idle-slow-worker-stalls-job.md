# A job stalls beside an idle worker that was slow

Found by the simulator's invariant 9, in about 20 of 200,000 schedules.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A job got no slot while other jobs' long batches held the fast workers, and a worker that had been paused stayed idle | A slow worker was left out whenever a fast one existed, however busy. Its free slot also made the wait count toward `NO_PROGRESS` | The wait counts as one for a slot, and after the reaction time the job may use slow workers |
| One batch was assigned and cancelled hundreds of times, until `NO_PROGRESS` | It was revoked for the idle slow worker, which the assignment then refused | Both use the same filter |

**Cost.** Beside other jobs, a waiting job can start a batch on a slow worker.

**Test.** `ScenarioTest.anIdleWorkerThatWasSlowNeitherStarvesAJobNorRevokesItsBatches`.
