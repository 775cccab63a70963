# The cleanup of an archived job ignored a missing mount

No script. Noted by a model that read the code.

- **Symptom.** A new leader without the warehouse's mount took the empty mount point for a cleaned table, so the job's unused files stayed.
- **Cause.** Archiving drops the attachment, which names the job's mounts and its state directory.
- **Fix.** The pass reads the attachment from history, which has every archived job. If that object is damaged or has expired, the pass runs without it.
- **Cost.** One read per pass of an archived job.
- **Test.** `StoreTasksTest.newLeaderRepeatsTheCleanupOfAnArchivedJobAfterAnUnmount`.
