# Pending jobs failed after `--state` was moved

Script: `ledger-4-moved-state-fails-accepted-jobs`, found by a model that tested the job log. Release `ac5a70b3` has it too.

- **Symptom.** The job failed with `ACCESS_DENIED`. With one worker, which is no quorum after a restart, it waited first.
- **Cause.** The log has the absolute path of the job's checkpoints, and workers require the coordinator's probe there.
- **Fix.** Replay gives a job the current state directory if its root was a local state directory that no longer has a log.
- **Row R41.** A model that checked that fix found that live workers keep the old root (`recheck-245`), and a plan the old URIs of its jars (`recheck-246`). Queries were not relocated at all, since the log names their result files.
  Replay now rewrites the URIs of jars and accepted result files. A worker that is given another root for a known job forgets the job and registers again, so its segments are restored or recomputed.
- **Limits.** Stored results, the files of a Spark Connect session and the jobs of an earlier release still need a symbolic link at the old path.
- **Tests.** The four `movedState` methods of `JobLogTest`, of which two were expected failures.
