# Cancelling a job in a copy of the state deleted the files of the running original

No script. Noted by a model that read [the fix for live copies](../commits/sent-commit-left-no-evidence.md).

- **Cause.** The cleanup lock protects a commit, but not the uncommitted files, probes and checkpoints that the original's job needs.
- **Fix.** A job records its state directory. A leader of another directory postpones its cleanup while a coordinator's heartbeat there [keeps changing](copied-state-waits-for-exited-coordinator.md).
- **Limits.** A copy at the same path on another machine, and an original that is stopped for a while, are not recognized. The original's job then fails, and no committed file is lost.
- **Cost.** If the state is moved and a new cluster starts at its old path, the uncleaned jobs keep their files.
- **Test.** `JobLogTest.copyOfTheStateCleansACancelledJobOnlyAfterTheOriginalHasStopped`.
