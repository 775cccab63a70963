# `version-hint.text` went back, or stayed behind

Scripts: `tables-10-delayed-put-reverts-version-hint`, `commits-K28-stale-version-hint`.
Found by models that tested tables and commits.

**Symptom.** PyIceberg read a table without confirmed commits, or without one that `table history` listed.

**Cause.** The hint was an unconditional PUT, whose delayed first copy overwrote a later hint. After a kill between the commit
and the hint, only the job's cleanup repaired it.

**Fix.** The PUT has `If-Match`, with the version read before the latest table version is determined. More cleanup passes would
have passed `tables-10`, but leave a wrong answer for up to a minute. That script requires the delayed PUT to get 200, so it
now stops at its set-up check, on 412. `table history`, the documented check after a kill, repairs the hint if Lineal wrote
the current snapshot. Queries do not, because they should write nothing.

**Cost.** Two more HEAD requests per commit. Two objects cannot be written atomically, so the hint still trails an unconfirmed
commit. A server without `If-Match` gets the unconditional PUT. On a file system a paused writer can revert the hint until
its own next check.

**Tests.** `CommitFaultTest.versionHintFollowsEveryCommitAndNeverGoesBack`,
`StoreContract.putIfVersionReplacesOnlyTheExpectedVersion`, `DirectoryCommitTest.historyRepairsTheVersionHintOfAKilledRun`.

A model that tested the operator's tools found that a restored table had no hint if Spark had made its last commit (`tools-4-restore-leaves-table-without-version-hint`).
`table history` repaired the hint only after a commit of Lineal. It now also writes a missing one (`TableMaintenanceTest.historyWritesAMissingHintAfterTheCommitOfAnotherEngine`).
