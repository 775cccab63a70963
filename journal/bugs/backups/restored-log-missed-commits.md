# A job of a restored log missed commits that it had made

Scripts: `recheck-11-restored-log-deletes-renamed-table`, `recheck-12-restored-job-reports-published-table-as-unpublished`,
`recheck-14-restored-log-repeats-second-commit`, `recheck-15-adoption-check-fails-blind-append`,
`backup-1-restored-run-reports-cancelled-commit`, `backup-2-restored-job-reports-failed-commit`.
Found by models that rechecked [the first fix](../cleanup/cleanup-trusted-the-log.md) and followed the backup manual.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Cleanup deleted the files of a table that the job had created and a user had renamed | The log had no UUID, so any table or none counted as the job's | `RenamedTables` reads the catalog's metadata files at the location. Cleanup keeps everything if another table there may have the job's snapshot. If the name is free, the job ends with `OUTCOME_UNKNOWN` |
| `FAILED` or `CANCELLED` without outputs, although the table had the commit | Only the preparation of a commit adopted one | A resumed job logs its stop request, and searches its tables in commit order before it ends |
| A second append was repeated after its snapshot had expired | Live files were examined only for a job's first commit | Manifests and data files are compared with the last logged sequence number |
| Expiry during that examination failed a blind append | Only `SnapshotWriter` treated an expired file as a lost race | One handler covers the whole preparation |

**Rejected.** Keeping the files of every consistency record that the log lacks leaks the files of each refused creation.
Searching once at takeover misses a commit that the original of a copied log makes later.

**Cost.** After a takeover, a failure or cancellation loads one table. If neither the table nor the job's directory can be read,
or the table cannot and the job has prepared a commit, the job ends with `OUTCOME_UNKNOWN` after 20 s (60 s if access is denied).
A new REST table keeps unused files if a dropped table with expired snapshots has left metadata at its location. No format changes.

**Tests.** `RestCommitTest.restoredLogKeepsATableThatItsJobCreatedBeforeARename`, `JobLifecycleTest.aStoppedJobOfARestoredLog*`,
`RestoredStateContract` (`expiredSecondCommitIsMadeOnlyOnce`, `searchFindsOnlyACommitThatTheLogLacks`, `expiryDuringTheSearch*`).

The cases that this left are in [a later fix](../commits/sent-commit-left-no-evidence.md).
