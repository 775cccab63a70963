# Expiry chose its files before its commit

Scripts: `specs-3-rest-expire-deletes-new-branch`, `commits-13-expire-starved-by-appends`, `commits-K40-killed-expire-leaves-files`, `load-3-expire-fails-blind-append`. Found by models that tested commits, specifications and load.

- **Symptom.** `table expire` deleted the files of a branch created meanwhile, never ended beside frequent appends, and leaked files when killed. It also failed a concurrent append or expiry with `INPUT_CHANGED`.
- **Cause.** It read all manifests between loading the table and committing, and kept the list in memory. A REST catalog applies the request to a newer version.
- **Fix.** It stores the snapshots in an intent file, commits, loads the table again, and deletes what only snapshots of any intent reach, from data files up to manifest lists, so a rerun finds the rest. A commit or expiry whose base has expired starts again.
- **Case 2 of `commits-K40`** is fixed by [the copy of each record](../commits/sent-commit-left-no-evidence.md).
- **Remaining.** A REST catalog drops a reference that is created, without a commit of its own, at an expiring snapshot just before the request arrives. No requirement can prevent that, but [Lineal's own jobs are now excluded](expiry-did-not-exclude-jobs.md).
- **Cost.** A few more store requests per expiry, and a new file format (version 1).
- **Test.** `RestExpiryTest`, `TableMaintenanceTest`.
