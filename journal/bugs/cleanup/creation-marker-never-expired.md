# A killed run's marker blocked a REST table name for good

Script: `recheck-141-killed-creation-blocks-name-forever`, found by a model that checked fixes. No release has this bug.

- **Symptom.** After a run that created `Events` was killed and its log was lost, every creation of `events` failed with `COMMIT_CONFLICT`.
- **Cause.** Only a job's own cleanup ended its `_pending-creation` marker.
- **Fix.** Each request renews the marker, which counts for 10 minutes. The script does not wait that long, so it still exits with 1. Directly after the kill, the first request may still apply.
- **Test.** `RestCommitTest.creationOfALostJobBlocksAnotherLetterCaseOnlyTemporarily`.
- **Second check.** Another model found that test weaker than the script, which demands success within two runs of 20 s, also after an applied commit whose table is gone.
  The test now has the second case. The first is the expected failure `creationOfALostJobBlocksAnotherLetterCaseForLessThanTwoRuns`. A shorter lifetime was not tried, because a delayed request could then create two tables.
