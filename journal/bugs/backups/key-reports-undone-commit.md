# A key reported success for rows that a restore had removed

Script: `operator-25`, and row R17. Found by a model tester.

- **Symptom.** After the restore of an older REST catalog, or of the warehouse alone, a repeated key attached to its successful job. The table lacked the rows.
- **Cause.** A key was answered from the log or history alone. The manual had a catalog backed up before the state.
- **Fix.** Before a user's key reports a success, `LostCommits` looks at the job's transactions and tables. A missing transaction without its snapshot, or a table that is behind the commit, gives `COMMIT_CONFLICT`. `backup` takes a catalog's URL, and includes the catalog in its cut.
- **Rejected.** Running the job again: another of its tables may still have its commit.
- **Cost.** A repeated key reads two objects per transaction, and loads its tables. It is also refused after someone has deleted the directory of its first table. If they are unreachable, it reports the success.
- **Remaining.** A job of 0.3.0 has no transaction, and neither has one that changes only views or names. A table that a catalog's own restore has removed looks like a dropped one.
- **Tests.** `BackupCutTest.keyDoesNotReportACommitThatARestoreHasUndone` and `keyDoesNotReportACommitThatItsCatalogHasLost`. That class has expected failures for the view and for the removed table. A drop by another engine leaves no evidence, so refusing each key of a missing table would break ordinary retries.
