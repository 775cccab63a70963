# The only job's status says that other jobs hold slots

Found by a model tester (`restore-3`).

**Cause.** Every slot that was neither free nor claimed counted for other jobs. A cancelled batch leaves its claim at once, and keeps its slot until its worker answers.

**Fix.** The pool counts each job's batches, and the status names at most those of the other jobs.

Test: `JobProgressTest.ownCancelledBatchesAreNoWaitForOtherJobs`.
