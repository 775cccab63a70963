# A full disk stopped the cluster

Scripts: `operator-10-small-files-fill-the-log-reserve`, `leads-4-shuffle-files-fill-the-log-reserve`, `stress-K21-full-disks-retry-until-timeout`. Found by models that tested operations, design leads and stress.

- **Symptom.** Small data files or segments filled the file system of the job log, so no job could end. With `checkpoint=never`, full workers were retried for 30 minutes.
- **Cause.** The reserve exempted every object under 16 KiB, and workers ignored it. Every failed write was `DISK_FULL`, which had no limit.
- **Fix.** Data files and checkpoints of any size, segments and spill files all leave the reserve (`DiskSpace`). A job fails with `DISK_FULL` after 30 s if neither a checkpoint nor another job's end can free space.
  Other write errors are `DISK_FAILED`. A lack of descriptors is the new `TOO_MANY_OPEN_FILES`, which is retried without a count and evicts nothing.
- **Cost.** Up to three `statvfs` calls per write of a segment or spill file; not timed. A sole job with `checkpoint=never` no longer waits for an operator to add space.
- **Tests.** `DiskSpaceTest`, `FileStoreTest`, `FailureAgreementTest.fullDisksFailAJobOnlyIfNothingCanFreeThem`.
- **Follow-up.** A model that tested this fix found two regressions.
  `recheck-45-brief-write-error-fails-job`: a short outage of a shared volume used up the count of `DISK_FAILED` in 0.5 s. That limit now also needs 30 s (`JobLifecycleTest`); a longer outage fails the job.
  `recheck-43-reserve-stalls-small-shuffle`: disks within the reserve stalled a job with default settings. The 30 s limit now also covers a job without a finished task, and jobs that all wait for space.
  Such a job no longer waits for an operator. A job with finished tasks and checkpoints enabled still waits until the progress timeout.
