# A key reported success for rows that a restore had removed

Script: `operator-25`, and row R17. Found by a model tester.

- **Symptom.** After the restore of an older REST catalog, or of the warehouse alone, a repeated key attached to its successful job. The table lacked the rows.
- **Cause.** A key was answered from the log or history alone. The manual had a catalog backed up before the state.
- **Fix.** Before a user's key reports a success, `LostCommits` looks at the job's transactions and tables. A missing transaction without its snapshot, or a table that is behind the commit, gives `COMMIT_CONFLICT`. `backup` takes a catalog's URL, and includes the catalog in its cut.
- **Rejected.** Running the job again: another of its tables may still have its commit.
- **Cost.** A repeated key reads two objects per transaction, and loads its tables. It is also refused after someone has deleted the directory of its first table. If they are unreachable, it reports the success.
- **Jobs without a transaction.** The record of a job lists its changes of views (`ViewChange`). One is lost if the view has the version that the job replaced or dropped, or if a directory, which keeps every version, has none of the job. A snapshot of 0.3.0 is lost unless it exists, or an expiry has left a gap before a later one. Its key is therefore also refused after a drop of its table.
- **A namespace, a table's name and a new REST view** keep no trace of the job, so [the restore marks it](restore-separates-catalog-and-state.md).
- **No fix is possible for a catalog's own restore** that removes a created table. The catalog answers 404 and the store has all files, exactly as after another engine's drop without a purge, after which the key must report its success.
- **Tests.** `BackupCutTest.keyDoesNotReportACommitThatARestoreHasUndone` and `keyDoesNotReportACommitThatItsCatalogHasLost`. That class also tests the views, and has an expected failure for the removed table. `StoredFormatTest` has the keys of 0.3.0.
