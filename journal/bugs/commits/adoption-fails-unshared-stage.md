# A restored job failed although its tables shared no stage

Script: `ledger-8-restored-job-fails-for-unshared-stage`. Found by a model that tested the job log. No release has the bug.

- **Symptom.** After it had adopted one table's commit, a job failed with `CONSUMER_ALREADY_COMMITTED` for a floating-point sum that only its second table used. The advised rerun would have repeated the first append.
- **Cause.** `CommitAdoption` refused any commit with a nondeterministic ancestor after any adopted commit.
- **Fix.** It compares those stages with the ones in the adopted commit's consistency record, and refuses only if one is shared or the record is missing. The message now advises checking the tables first.
- **Cost.** One read per adopted commit. If a shared stage is found to be nondeterministic only after the restore, the job fails after its last commit instead of before it.
- **Test.** `RestoredStateContract.newCommitOfAnotherRandomStageFollowsAnAdoptedOne`. The simulator's committer keeps the stricter rule.
