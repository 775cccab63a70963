# An `INSERT` restored deleted rows after a partition column was dropped

Scripts: `lake-10`. Found by a model tester.

- **Cause:** Iceberg binds each spec to the current schema, so a merged manifest had NULL for the dropped column's partition value, and the delete files no longer matched. `clean_expired_metadata` also removed the last schema of such a column, or of an equality delete key.
- **Fix:** writes, cherry-picks and `rewrite_manifests` give Iceberg metadata whose schema has the dropped sources. An expiry keeps the schemas that they and delete keys need.
- **Rejected:** Iceberg's metadata builder, which refuses a partition field that has the name of a later column.
- **Cost:** A commit to such a table converts its metadata to JSON and back once more. `clean_expired_metadata` reads the delete manifests.
- **Tests:** `ColumnIdentityTest.rewrittenManifestKeepsThePartitionValuesOfADroppedColumn` and `expiryKeepsTheLastSchemaOfADroppedPartitionSourceOrDeleteKey`.
