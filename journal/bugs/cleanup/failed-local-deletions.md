# A failed deletion cost a slot, or left segments

Scripts: `load-2-spill-directory-error-leaks-slot`, `load-4-segments-stay-after-failed-deletion`. Found by a model that injected I/O errors under load.

- **Symptom.** After one EIO in `readdir` a batch never reported and kept its slot. After one EIO in `unlink` a segment stayed until the worker's restart.
- **Cause.** `DirectoryIteratorException` is unchecked, and left the batch's `finally` block. Segments got one attempt at deletion.
- **Fix.** `Directories.listChildren` is the only directory iteration, and throws `IOException`. Nothing that a batch's cleanup throws suppresses its report. All temporary files go through `Deletions`, which retries.
- **Cost.** None.
- **Tests.** `DeletionsTest.anErrorWhileADirectoryIsReadIsAnIoException`, `ShuffleFailureTest.repeatsAFailedDeletionOfASegment`.
