# An intent was published to the wrong store, or without its files

Scripts: `commits-1-unmounted-leader-reports-false-success`, `history-7-standby-without-mount-reports-false-success`,
`commits-K1-staged-files-lost-before-publication`, `specs-1-stale-intent-publishes-deleted-files`.
Found by models that tested commits, client histories and the Iceberg specifications.

**Symptom.** A job succeeded although its version was below an empty mount point, or named files that no longer existed.

**Cause.** Only preparation checked the files. Publication created version N wherever its key was free.

**Fix.** Every publication reads the consistency record and lists the files that it names. In a directory it also requires
the base version, with the same UUID and snapshots. With missing files the intent is decided or revoked, and never sent.
A missing table or job directory blocks the mount probe, preparation and publication, which are repeated for 20 s.

**Cost.** A commit makes one more read and two more listings of the job's files, and in a directory two more reads of its key,
one of its base and two listings of the versions. A standby that never had the mount fails the job after 20 s;
a leader that [has lost it](../mounts/lost-mount-ended-job.md) waits.

**Tests.** `DirectoryCommitTest` (`nothingIsWrittenBelowAnEmptyMountPoint`, `intentIsNotPublishedOnARestoredTable`),
`RestoredStateContract.intentIsNotPublishedWithoutItsFiles`, `StoreTasksTest`.
