# Exhausted descriptors were reported as a failed disk

Found by the fault harness once it no longer excused this: `--faults EXHAUSTED_DESCRIPTORS --workloads SPILL,TWO_OUTPUTS` gave 12 such entries in 30 jobs.

**Cause.** Reopening a spill file, and opening a segment for its checkpoint, reported any error as `DISK_FAILED`, which also counts against the task.

**Fix.** A file that cannot be opened gives `DISK_FULL`, as a file that cannot be created does. The JDK reports no error number, so this includes other causes, such as permissions.

**Cost.** Those failures are retried until the progress timeout.

**Tests.** `FailureTest.spillFileThatCannotBeReopenedIsNotDiskFailed`, `ShuffleFailureTest.doesNotBlameTheDiskForASegmentThatCannotBeOpened`,
`HistoryCheckerTest.rejectsADiskFailureUnderExhaustedDescriptors`.
