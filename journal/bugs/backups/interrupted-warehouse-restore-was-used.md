# An interrupted restore of the warehouse was used

- **Found by** a model tester.
- **Symptom.** `restore --only warehouse` was killed. The cluster started, an `INSERT` created its table anew, and the count was 1 instead of 41. Runs, queries and backups accepted even an interrupted full restore.
- **Cause.** Only a restored state directory had the marker, and only a coordinator read it.
- **Fix.** Every restored directory has a marker (`RestoreMarkers`). A kept state gets one per part that returns to its location, which also covers a REST catalog. Planning finds the warehouse's marker in the listing that it makes anyway, and a backup in its own. A local output or file input is checked against its ancestors.
- **Limit.** A standalone run does not see the marker of an included directory in S3, which would take a request per level and permission for each.
- **Cost.** One file lookup per level of a local output or file input; not timed.
- **Test.** `BackupFilesTest.interruptedRestoreOfTheWarehouseIsNotUsed`.
