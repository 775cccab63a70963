# A worker deleted the directory of a live worker

Scripts: `operator-14-worker-deletes-a-live-workers-directory`, `stress-7-worker-in-container-deletes-live-worker-files`. Found by two models that tested operations and stress.

- **Symptom.** A worker that started in another PID namespace deleted a live worker's segments, which cost a rollback.
- **Cause.** Liveness was a process id in the directory's name.
- **Fix.** `LockedDirectory` holds a file lock, for workers and for the scratch directories of the command line. The lock file is deleted last, and a batch restores it if it has vanished.
  A directory with files but no lock file counts as abandoned, since a disk fault before a kill would otherwise leave it forever.
- **Cost.** One `stat` per batch. A directory that a killed worker of 0.2.0 left has no lock file, and is not deleted.
- **Test.** `WorkerTest.deletesOnlyTheFilesOfDeadWorkersAtStart`.
