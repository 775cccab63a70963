# A temporary file stayed among the archived announcements

Found by a model tester, who read the fault harness's rule for those announcements.

- **Symptom.** A temporary file in `metadata/_lineal-committed` was never deleted. A kill during the archiving leaves one; the tester planted it, and did not time a kill.
- **Cause.** Cleanup looked for temporary files only in the metadata directory itself. The harness accepted such a file, because its content names a committed transaction, and no workload wrote an announcement.
- **Fix.** In a file system, a pass that finds announcements deletes the archive's temporary files before it deletes them, so an interrupted pass is repeated. `TableObserver` rejects temporary files and the announcements of other tables, and `--transfers` also commits a job that reads one table and writes the other.
- **Cost.** One listing of the archive in the cleanup of such a job, and none on S3. It was not timed.
- **Test.** `StandaloneWriteSkewTest.cleanupDeletesTheTemporaryFileOfAnInterruptedArchiving`. The same steps left the file with the earlier build's command line.
