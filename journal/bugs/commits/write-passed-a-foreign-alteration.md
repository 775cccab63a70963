# A write to a REST table passed another engine's new columns

Found by a model that made the table differential race the commit request, and not only the planning.

- **Symptom.** Spark dropped a column after Lineal had last loaded the table, and Lineal's `INSERT` committed instead of conflicting. After a `REPLACE TABLE` of an empty table, the new table got rows of NULLs. A new partitioning was passed too.
- **Cause.** Iceberg's requirements for a new snapshot assert only its branch. Lineal's own alterations take a sequence number, and so exclude the request, but another engine's do not.
- **Fix.** A request that adds a snapshot also asserts the current schema and the default partitioning. A refused request is revoked and rebased like any other, so a new comment still causes no conflict.
- **Cost.** Two more requirements. A write beside another engine's new comment needs a revocation and a second request.
- **Tests.** `RestStatementOrderTest.writeConflictsWithAReplacementThatPrecedesItsRequest`, `writeConflictsWithAPartitioningThatPrecedesItsRequest` and `writeFollowsACommentThatPrecedesItsRequest`.
