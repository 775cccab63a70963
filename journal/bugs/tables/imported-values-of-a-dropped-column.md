# A new column had a dropped one's values in imported files

Scripts: `lake-11`. Found by a model tester.

- **Cause:** Iceberg moves the name in the name mapping to the new field, and the scan matched by name whatever id the mapping gave it.
- **Fix:** `ALTER TABLE` refuses to move a mapped name. A field whose name is mapped to another id, as after `CREATE OR REPLACE`, is NULL in files without ids.
- **Rejected:** leaving the name with the dropped field. Files that are imported later would silently lose that column.
- **Cost:** None.
- **Open:** If Spark adds the column again, both engines read the old values.
- **Tests:** `ColumnIdentityTest.newColumnLacksTheImportedValuesOfADroppedOne`.
