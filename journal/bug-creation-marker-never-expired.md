# A killed run's marker blocked a REST table name for good

Script: `recheck-141-killed-creation-blocks-name-forever`, found by a model that checked fixes. No release has this bug.

- **Symptom.** After a run that created `Events` was killed and its log was lost, every creation of `events` failed with `COMMIT_CONFLICT`.
- **Cause.** Only a job's own cleanup ended its `_pending-creation` marker.
- **Fix.** Each request renews the marker, which counts for 10 minutes. The script does not wait that long, so it still exits with 1. Directly after the kill, the first request may still apply.
- **Test.** `RestCommitTest.creationOfALostJobBlocksAnotherLetterCaseOnlyTemporarily`.
