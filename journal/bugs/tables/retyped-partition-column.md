# Spark cannot write delete files after a partition column changes its type (open)

Found by `bin/table-differential --rest`, from seed 132000.

**Symptom.** Spark 4.1.4 with Iceberg 1.12.0 fails in `DELETE` and `UPDATE` with `Cannot find field 1000`. The rows stay intact.
These results are for a table with `merge-on-read` that is partitioned by `p INT`. With `copy-on-write`, all six cases succeed.

| `CREATE OR REPLACE` | By Lineal | By Spark |
| --- | --- | --- |
| `p` becomes a `STRING` | Fails | Succeeds |
| The same, and the table is no longer partitioned | Fails | Succeeds |
| Another partition column replaces `p` | Fails | Fails |

**Cause.** The delete writer projects the table's partition type onto every spec, but that type omits a field whose source column is gone.
Spark's replacement keeps a column's id by name. Lineal's gives it a new id, which drops the source of the former spec.

**Options,** rejected by reasoning:

| Option | Why not |
| --- | --- |
| Keep the id, as Spark does | Iceberg allows no such change of a field's type, and the former spec would describe `INT` partition values as strings. In one trial both engines still read the earlier snapshot of Spark's table correctly, also with a filter on `p`. Other types and transforms were not tried, and a wrong result there would be worse than this failure |
| Remove the former spec | The earlier snapshots need it |
| Keep the former column under another name | `SELECT *` would show it |

**Workaround.** After Spark's `expire_snapshots` with `clean_expired_metadata => true`, `DELETE` succeeded in all four failing cases.

**Test.** `TableDefinitionWriteTest.everySpecHasAProjectionAfterAPartitionColumnChangesItsType` is expected to fail. It gets Spark's message from Iceberg's library alone.
