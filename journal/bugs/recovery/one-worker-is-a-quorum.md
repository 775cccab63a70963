# One worker is a quorum while the others are absent

Known bugs, from a model's fault audit and from reading; neither has a script.

A worker with bad credentials failed a job with `ACCESS_DENIED`, and one with corrupt reads dropped an intact checkpoint, whenever the
other workers were dead, draining or excluded. The quorum was a majority of the voters of that moment, which can be 1.

Task failures and damaged checkpoints now share one rule, `WorkerExclusions.containsQuorum`. It also needs two different workers,
unless the cluster has had only one for 5 minutes.

A model that tested this fix found two new bugs:

- `recheck-46-faulty-job-delays-other-jobs`: the lone worker repeated the faulty task, and its backoff delayed every job. The task now waits for another worker.
- `recheck-42-excluded-worker-prevents-quorum`: a second worker with a failed disk never reached the job's own error, so the job never failed.
  Any failure of that task by a worker that the job has excluded now counts as the second report, after 25 s. Without that wait,
  23 of 60,000 new schedules failed a job whose two workers had brief faults at once; with it, none of them does.

Their tests are `aTaskThatWaitsForASecondWorkerIsNotRepeatedOnTheFirst` and `aWorkerThatFailsEveryTaskDoesNotKeepAFaultyJobAlive`.

Cost: on a cluster that has just shrunk to one worker, a faulty job waits for up to 5 minutes before it fails.
A new leader knows only the workers that have registered with it, so a job that it resumes expects a second worker for 5 minutes too
(`aNewLeadersOnlyWorkerIsNoQuorumUntilTheOthersHaveStayedAway`). Doing so for every job kept a restored cluster of one worker from dropping a missing checkpoint (`BackupTest`), so a job whose segments have one writer is exempt.
Not covered: a broken worker that restarts votes again under its new id.

Tests: `FailureAgreementTest.theLastWorkerIsNoQuorumUntilTheOthersHaveStayedAway` and `theLastWorkerAloneDropsNoCheckpoint`; both fail without the fix.
