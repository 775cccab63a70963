# Pending jobs failed after `--state` was moved

Script: `ledger-4-moved-state-fails-accepted-jobs`, found by a model that tested the job log. Release `ac5a70b3` has it too.

- **Symptom.** The job failed with `ACCESS_DENIED`. With one worker, which is no quorum after a restart, it waited first.
- **Cause.** The log has the absolute path of the job's checkpoints, and workers require the coordinator's probe there.
- **Fix.** Replay gives a job the current state directory if its root was a local state directory that no longer has a log.
- **Limits.** A job with a query is not relocated: the log can name its result files, so it would succeed with an unreadable result. A job of an earlier release does not record whether its root was the state directory.
  A symbolic link at the old path serves both, and stored results.
- **Test.** `JobLogTest.movedStateResumesAPendingWrite`.
- **Open.** A model that checked the fix found that live workers keep the old root (`recheck-245`), and a plan the old URIs of its jars (`recheck-246`). No fix was tried. `movedStateResumesAWriteOnLiveWorkers` and `movedStateResumesAWriteWithAJar` are expected to fail.
