# A reused column name returned dropped values, or failed as a defect

Found by a model that tested the connectors against Spark.

| Script | Symptom and cause | Fix | Test |
| --- | --- | --- | --- |
| `connector-4-dropped-imported-column-returns` | After `email` was dropped and `Email` added, the new column had the values of imported files. Those are matched by name in any letter case, but a name mapping is exact | Refused, like the other mappings that differ from a match by name | `ForeignEngineTest.refusesAColumnWithTheNameOfADroppedImportedOneInAnotherLetterCase` |
| `connector-5-replace-after-partition-rename-is-internal` | `CREATE OR REPLACE` gave `INTERNAL` for a column with the former name of a partition column. Iceberg cannot represent that | `TABLE_UNSUPPORTED`, with the remedy | `TableDefinitionWriteTest.refusesAColumnWithTheFormerNameOfAPartitionColumn` |
