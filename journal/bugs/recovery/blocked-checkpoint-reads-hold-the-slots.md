# Blocked reads of checkpoints hold the slots

Found by a model tester, who [replaced checkpoints with FIFOs](../../rechecks/0.4.1-scheduler.md). Open.

- **Symptom.** After a worker's loss, every slot waited for a checkpoint, and the job did not end in 100 s.
- **Cause.** A read of a `file://` store has no timeout, and only a checkpoint that is reported as damaged counts as lost. Only duplicates are preempted.
- **With the scheduler alone.** Nothing is recomputed in 10 minutes. A small job completes beside the slots, and a large one only after the first has failed with `NO_PROGRESS`.
- **Wrong guess.** That a blocked reader keeps its slot after a cancellation. The worker reports it as cancelled, and runs the next batch. That test blocks in a semaphore; a system call, which may also occupy a carrier thread, was not tried.
- **Not attempted.** Counting the checkpoint as lost after a timeout changes the scheduler, just before a release.
- **Tests.** `BlockedCheckpointTest` has two expected failures. `WorkerTest.cancelsABatchWhoseCheckpointReadNeverReturns` passes.
