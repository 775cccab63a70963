# A restored job waited for the mount of a lost volume

Script: `operator-1-restored-job-waits-for-former-mount`, found by a model that tested the operator's tools. It came from [the logged mounts](write-below-mount-point.md).

- **Symptom.** After a restore onto the root file system, a pending job that creates a table waited until its timeout.
- **Cause.** Its directory had another inode and fewer mounts, as a mount point has.
- **Fix.** For a resumed job, a mount is not missing if its directory has the job's probe, which is written only with the mount.
- **Limit.** A job whose probe the backup lacks still waits, and the cleanup of a restored job is repeated as if it had failed.
- **Test.** `StoreTasksTest.restoredJobDoesNotWaitForItsFormerMount`.

**Open.** A model that checked the restore without a mount found that the job's cleanup still expects that mount, and reports each pass as failed (`recheck-266`). No file stays, and no fix was tried. `StoreTasksTest.cleanupOfARestoredJobSucceeds` is expected to fail.
