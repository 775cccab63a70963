# A job that ended during a backup failed after the restore

- **Found by** a model tester.
- **Symptom.** The restored job failed with `COMMIT_CONFLICT`: "its staged file ... is missing or changed".
- **Cause.** The job was pending at the instant, and its cleanup deleted the batches' manifests during the last listing. Nothing required their copies.
- **Fix.** `PendingJobFiles` copies the manifest and split directories of the pending jobs directly before and after the instant. It then reads the copied log, and requires each manifest that this names, their data files, and the listed splits. A file that a later cut's log still names is lost in the original too, and is accepted.
- **Rejected.** Requiring every listed file of a job would miss those that no listing has seen. Without the early copies, each attempt on a large warehouse would fail under load.
- **Cost.** Two more replays of the job log per attempt; not timed.
- **Test.** `BackupFilesTest.jobThatEndsDuringTheLastListingSucceedsAfterTheRestore`.
