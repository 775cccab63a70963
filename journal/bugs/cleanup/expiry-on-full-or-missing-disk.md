# Expiry failed on a full disk, and leaked the files of a missing one

Found by a model that tested the operator's tools. The tests are in `TableMaintenanceTest`.

| Script | Symptom and cause | Fix | Test |
| --- | --- | --- | --- |
| `operator-3-expire-refused-on-nearly-full-disk` | The command that frees space was refused, because its list of snapshots counted as bulk data | It is written like a table version, which may use the reserved space | `expiryMayUseTheReservedDiskSpace` |
| `operator-4-expire-without-data-mount-leaks-files` | Deletions below an empty mount point succeeded. The manifests were deleted next, so the files stayed for good | Nothing is deleted while the directory of a retained file looks unmounted. The next expiry completes the deletion | `expiryWithoutTheMountOfItsDataDirectoryIsCompletedByTheNext` |

**Cost.** Each local directory with retained files is opened once. A missing mount is not detected if it has no retained file, or if its mount point has entries.
