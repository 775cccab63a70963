# A cleanup pass during an unmount counted as complete

`CommitFaultHarnessTest` found it once, on a loaded machine.

- **Symptom.** The `_mount-probe` of a job stayed in its table.
- **Cause.** A pass that lists an empty mount point finds nothing to delete, and an ordinary job has only one pass. That this happened in the failed run is inferred, because its history was not kept.
- **Fix.** A pass fails, and so is repeated, unless the job's mounts and directories are the known ones both before and after it.
- **Test.** `StoreTasksTest.cleanupIsRepeatedAfterAnUnmount`, which failed before the fix.
