# `RENAME COLUMN` made a migrated table unreadable

Scripts: `reports-27`. Found by a model tester.

- **Cause:** A scan matches the columns of imported files by their current names, and so refuses a name mapping with other names. `ALTER TABLE` could produce such a mapping, by a rename or by a dropped column's name in another letter case.
- **Fix:** `ALTER TABLE` runs the scan's check on its result, and refuses a change that adds an unreadable column.
- **Cost:** None.
- **Open:** Spark reads such a table. That needs each field's earlier names in the Parquet reader.
- **Tests:** `ColumnIdentityTest.alterationThatWouldMakeImportedFilesUnreadableIsRefused`.
