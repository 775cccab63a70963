# Recheck of sessions, pending jobs and REST catalogs after a restore

A model tester, who wrote none of the changes, ran restores with real processes and Iceberg's reference REST server.

## Found

| Bug | State |
| --- | --- |
| [A restored job succeeded without its changes of the catalog](../bugs/backups/kept-marker-skipped-catalog-changes.md) | Fixed |
| [A restored job failed on the placeholder of its first run](../bugs/backups/restored-job-met-its-own-placeholder.md) | Fixed |
| A restore without marks loses more than a snapshot of an existing table, and the pending job succeeds | Known issue, `RestoredProgressTest` |
| A REST table that the pending job created is gone, and the job ends with `OUTCOME_UNKNOWN` | Known issue, `RestoredCatalogTest` |

No fix was attempted for the last two: the catalog does not tell a dropped table from one that a restore has removed.

## Ran

- **State and REST catalog restored, directories kept.** 8 jobs were pending in the backup and succeeded afterwards. Before the fixes, 4 succeeded again without their view, rename or namespace. After them, 7 succeed with all changes, including a swap of views. The creation of a table ends with `OUTCOME_UNKNOWN`.
- **Namespaces,** in 6 restores. `--check`, `--only state` and another URL removed nothing. The original URL lost only later empty namespaces and later properties, and kept those with a view, a table, or a child with a table. A repetition succeeded with all writes denied. If the catalog denies the drop of a later namespace, the restore stops with `ACCESS_DENIED`, and can be repeated. A backup covers the whole catalog, also with `?namespace=`, and so does this step.
- **Sessions,** from one backup of this build and one of 0.4.0. PySpark and JDBC got `SESSION_CHANGED`, and no `DELETE` applied. A session that began after the backup was refused too, and new sessions worked.
- **Tests.** With the fixes disabled, all 19 new cases of `RestoredProgressTest`, `RestoredCatalogTest` and `SessionStoreTest` failed. Three of them did so only while the fix of the views' identity was enabled, because a view with a new UUID also causes `COMMIT_CONFLICT`.
- **`RestCommitTest`** is as strict as before. It compares the exact commit, its 2 changed cases fail without the fix, its check of the data file is unchanged, and a new test expects the former error for a created table that is gone.

## Not tried

- S3, other REST catalogs, and pending jobs in a backup of 0.4.0.
- The key of a job that was submitted after the backup, whose table is kept and whose view the restore removes.
- A catalog that is restored to a time before another job created the table of a pending job. By the code, a stored outcome then counts as proof of the commit.
