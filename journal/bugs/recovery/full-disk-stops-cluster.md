# A full disk stopped the cluster

Scripts: `operator-10-small-files-fill-the-log-reserve`, `leads-4-shuffle-files-fill-the-log-reserve`, `stress-K21-full-disks-retry-until-timeout`. Found by models that tested operations, design leads and stress.

- **Symptom.** Small data files or segments filled the file system of the job log, so no job could end. With `checkpoint=never`, full workers were retried for 30 minutes.
- **Cause.** The reserve exempted every object under 16 KiB, and workers ignored it. Every failed write was `DISK_FULL`, which had no limit.
- **Fix.** Data files and checkpoints of any size, segments and spill files all leave the reserve (`DiskSpace`). A job fails with `DISK_FULL` after 30 s if neither a checkpoint nor another job's end can free space.
  Other write errors are `DISK_FAILED`. A lack of descriptors is the new `TOO_MANY_OPEN_FILES`, which is retried without a count and evicts nothing.
- **Cost.** Up to three `statvfs` calls per write of a segment or spill file; not timed. A sole job with `checkpoint=never` no longer waits for an operator to add space.
- **Tests.** `DiskSpaceTest`, `FileStoreTest`, `FailureAgreementTest.aJobResumesAfterTenMinutesOfFullDisks`.
- **Follow-up.** A model that tested this fix found two regressions.
  `recheck-45-brief-write-error-fails-job`: a short outage of a shared volume used up the count of `DISK_FAILED` in 0.5 s. That limit now also needs 30 s (`JobLifecycleTest`); a longer outage fails the job.
  `recheck-43-reserve-stalls-small-shuffle`: disks within the reserve stalled a job with default settings. The 30 s limit now also covers a job without a finished task, and jobs that all wait for space.
  Such a job no longer waits for an operator. A job with finished tasks and checkpoints enabled still waits until the progress timeout.
- **Second follow-up.** The limits above had narrowed the promise that a job resumes when space returns, as a model's review found. Full and unwritable disks are again retried until the progress timeout,
  so two brief outages no longer add up. `stress-K21-full-disks-retry-until-timeout` requires an end, which conflicts with that promise. The narrowest rule for both: a job with `checkpoint=never` fails with the new
  `DISK_TOO_SMALL` after 30 s only if the workers' own files fill their disks (under 2% other files) and no other job can end. No deletion can then return space; only a larger disk or a new worker would have helped.
  The reserve applies only on the log's disk, which `Registered` now names (protocol 3). That is decided by equal sizes, since subvolumes and overlays have their own device numbers.
  Free space, not the message, tells `DISK_FULL` from the new `DISK_WRITE_FAILED`, which replaces `TOO_MANY_OPEN_FILES` and covers ELOOP and EMFILE. Both evict segments, because a quota looks like the latter.
  Not chosen: deciding from heartbeats, which count a running batch's files as foreign and can predate an outage.
- **Third follow-up.** Both new codes are removed, because each narrowed a promise of the release. `DISK_TOO_SMALL` failed a job that a larger disk or a new worker would have resumed.
  Every failed write is again `DISK_FULL`, and free space only selects the remedy in its message.
- **Fourth follow-up.** That made `stress-K21-full-disks-retry-until-timeout` fail again. A job with `checkpoint=never` now fails early only on a proof that no deletion of other files can help.
  Heartbeats give each disk's total size, and a failed batch gives the size of its incomplete segment. The stage's inputs, its accepted output and the incomplete segments of disjoint tasks must exceed the sum of all disks,
  after 30 s without a finished task, and no lost worker may be awaited. The code is `DISK_FULL`. The script passes in 36 s.
  Tests in `FailureAgreementTest`: `disksThatAreTooSmallFailAJobWithinAMinute`, whose workers now report sizes, `aJobThatMayFitWaitsForSpace` and `aJobWaitsForTheDiskOfALostWorkersReplacement`.
- **Its cost.** Such a job no longer resumes on a disk that is enlarged, or a worker that is added, after those 30 s. No rule that fails the script's job within 60 s can avoid that.
  The bound is conservative: metadata, reserved blocks and disks that workers share count as usable, so a job that exceeds only the usable space still waits for the progress timeout.
  Not chosen: moving segments to the store, which `checkpoint=never` forbids.
- **Fifth follow-up.** A job still waited for the progress timeout if no batch fitted on any disk, also with default checkpoints. There were two causes.
  A retry had the size of the failed batch, although smaller ones would fit and move to the store. `BatchSizer` now halves a stage's batches after a task's second failure, and each success adds a tenth.
  And only `checkpoint=never` had a proof. In every mode, a single task whose incomplete segment exceeds the largest disk now fails its job, after the same 30 s and at the same cost.
  With the script's two disks of 4 MiB and default checkpoints, 20,000,000 rows in 4,000 tasks succeed in 26 s, and 200,000,000 rows with default tasks end with `DISK_FULL` after 36 s.
  Tests in `FailureAgreementTest`: `batchesShrinkUntilTheyFitOnTheDisks`, `batchesRegainTheirSizeAfterOtherFilesHaveFilledTheDisks` and `aTaskThatFitsNoDiskFailsItsJobWithinAMinute`.
  The row `999, auto` of `aJobThatMayFitWaitsForSpace`, whose tasks fitted no disk, now has tasks that fit one by one and exceed the disks together.
- **Unchanged.** A task that exceeds only the free space waits for space until the progress timeout, as promised. Its write stops there, so its full size is unknown.
