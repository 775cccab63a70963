# A task whose input or spill exceeded every disk was retried for 30 minutes

A model tester found it.

- **Symptom.** `lag` by a key that is NULL in 90% of 16 million rows, on three disks of 150 MiB: still running after 120 s, with 55 failed batches.
- **Cause.** The leader compared only the task's segment with the largest disk, and only for a stage that writes a shuffle.
- **Fix.** A failed batch reports the peak size of its fetched input, spill files and segment. `DiskCapacity` fails the job after 30 s without progress if one task's files fill 90% of
  the most space that any worker has reported for its own files, less the log's reserve. That space counts as at least half of the disk. With `checkpoint=never`, the stage's inputs on that worker count too. A batch of several such tasks is halved.
- **Not chosen.** `spilledBytes` counts every pass of a merge, so it would fail a task that fits. The disk's total size is never reached, because the write fails first and the system has files of its own.
- **Result.** The case fails with `DISK_FULL` 39 s after its submission. A task whose input fits and whose spill does not fails after 41 s, or 39 s with `checkpoint=never`.
- **Cost.** One field in `BatchFailed`. A task that needs over 90% of the space fails if other files block the rest for 30 s.
- **Remaining.** If other files have always taken over half of every disk, the job still waits for its progress timeout.
- **Test.** `FailureAgreementTest.aTaskWhoseSpillFillsEveryDiskFailsItsJob`; `aSpillingTaskWaitsForTheDeletionOfOtherFiles` covers the opposite error.
