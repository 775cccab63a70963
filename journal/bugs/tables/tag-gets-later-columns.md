# A tag got the columns of a later statement

Found by a model tester.

- **Symptom.** After `INSERT`, `DROP COLUMN`, `ADD COLUMN` and `CREATE TAG` in one script, the tag had NULL where separate jobs give values. `publish_changes` before the same two alterations always failed with `COMMIT_CONFLICT`.
- **Cause.** A commit changes the columns before its write and its operations. Only a tag before the alteration was refused.
- **Fix.** `ColumnChangeOrder` refuses both scripts before they run, and names the remedy, `COMMIT` before `ALTER TABLE`. A tag after a later `COMMIT` is refused too. A column's comment is no change.
- **Rejected.** Committing the snapshot with its statement's columns: the planner converts the pending rows to the last columns, so the files lack the dropped values.
- **Cost.** A script that writes, adds a column and tags the result needs that `COMMIT`. A later job that reads the transaction's snapshot by id still gets its last columns.
- **Tests.** `StatementOrderTest.columnChangeAfterASnapshotNeedsACommitBeforeItsTag` and `replacedColumnAfterAPublicationNeedsACommit`.
