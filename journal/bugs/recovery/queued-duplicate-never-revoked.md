# A batch and its duplicate both wait behind long batches

Found by a model that read the scheduler.

**How it showed.** A batch was queued behind a long batch of another job. Its worker was briefly suspected, so it got a duplicate, which was queued behind
another long batch. The job then waited for those batches, while further jobs used a new worker.

**Cause.** `SlotWaits` took back only a queued batch without a duplicate.

**Fix.** It takes back each queued execution of tasks of which no execution has started. A queued duplicate of a running batch stays, because the
speculator would assign it again at once.

**Cost.** None measured; a job that runs alone is scheduled as before.

**Test.** `SlotSharingTest.batchAndItsDuplicateDoNotBothWaitInTheQueuesOfEndlessTasks`.
