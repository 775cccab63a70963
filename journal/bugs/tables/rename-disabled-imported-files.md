# `RENAME COLUMN` made a migrated table unreadable

Scripts: `reports-27`. Found by a model tester.

- **Cause:** A scan matches the columns of imported files by their current names, and so refuses a name mapping with other names. `ALTER TABLE` could produce such a mapping, by a rename or by a dropped column's name in another letter case.
- **Fix:** A scan matches each name that the mapping has for a field. `ALTER TABLE` refuses a change that adds an unreadable column. The first fix also refused every rename, but Spark 4.1 with Iceberg 1.12 reads the right values after one, also of nested fields. It reads NULL once another column takes the old name, so that stays refused.
- **Cost:** None.
- **Tests:** `ColumnIdentityTest.renamedColumnsKeepTheirImportedValues`, `ColumnIdentityTest.alterationThatWouldMakeImportedFilesUnreadableIsRefused`.
