# `publish_changes` of a static overwrite kept rows of its partition

Scripts: `lake-18`. Found by a model tester.

- **Cause:** each partition overwrite had the summary `replace-partitions`, for which a cherry-pick validates only the partitions that got files.
- **Fix:** a snapshot has that summary only if those are all partitions that it clears. Any other is published only as a child of the current snapshot, as in Spark.
- **Cost:** None.
- **Open:** A snapshot that release 0.4.0 has staged keeps its summary, which does not have the `PARTITION` clause.
- **Tests:** `StatementOrderTest.cherryPickOfAStaticOverwriteConflictsWithAnyChangeOfItsPartitions`.
