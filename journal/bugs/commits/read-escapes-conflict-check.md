# A read of the target escaped the conflict check

Scripts: `tables-1-read-of-own-write-loses-concurrent-commit`, `tables-12-metadata-table-read-escapes-conflict-check`, `tables-8-replace-undoes-concurrent-schema-change`. Found by a model that tested tables.

- **Symptom.** Two overlapping jobs succeeded, and one's rows, `DELETE` or `DROP COLUMN` was gone, or a guarded load ran twice.
- **Cause.** A job counted as a reader only if its plan had a scan at the table's location, and a change only if the snapshot id differed. A read of the script's own write has no scan, a metadata table has another location, and a schema commit adds no snapshot.
- **Fix.** `TableDependencies` derives reads from the names that statements use. A reader's commit needs the snapshot and schema that it saw at submit, or that its own previous commit left; this also catches a rollback of that commit. `TableBase` carries the UUID, the schema id and the branches and tags that were read.
- **Rejected.** Counting every mention as a read. Two runs of `INSERT OVERWRITE t ...; INSERT INTO u SELECT ... FROM t` use no stored row, and would have conflicted. Comparing all references would fail a `MERGE` beside a commit to another branch.
- **Cost.** More `COMMIT_CONFLICT`, also for a schema change of a comment only. Logged plans have a new nullable component (log record version 3).
- **Test.** `SerializableWriteTest`.
