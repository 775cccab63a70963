# Write skew, catalogs and unchecked stores

A model that wrote none of the code tested it on separate processes, with MinIO and Iceberg's reference catalog. A user function held one job while others committed.

| Check | Result |
| --- | --- |
| 20 forms of input and output, as a pair, a cycle through an observer, a changed input without a cycle, and backfills: 325 cases on files, S3 and REST | No false conflict beyond the documented one of two appending exports. Cycles were missed through [a wildcard over exports](../bugs/commits/write-skew-through-many-exports.md), and through a swap of names, which is a known issue |
| Store requests with cleanup, 0.4.1 and before these fixes | One-row `INSERT`: 40 and 41. `INSERT ... SELECT`: 65 and 68; from an export 45 and 60 |
| Requests of a job that reads one of 60 exported partitions | 104 in 0.4.1, 476 before the fix, and 184 after it. For all partitions 163, 535 and 538 |
| 225 random statements and DataFrame writes with 6 spellings of `default`, and 28 overlapping creations | The model's rows. [`SHOW` omitted tables](../bugs/tables/show-omitted-a-table-of-default.md). Two simultaneous creations can both fail |
| 22 statements on a store that ignores `If-None-Match`, in a directory and a REST catalog | Each change of a table was refused. [One shard was not checked](../bugs/commits/decision-on-an-unchecked-shard.md) |
| 6 statements with an unreachable catalog | `STORE_UNAVAILABLE` at once, except a query without a table |
| 8 alterations of imported columns in Spark 4.1 with Iceberg 1.12 | [A rename keeps the values](../bugs/tables/rename-disabled-imported-files.md) |

Not run on separate processes: vended credentials, read-only inputs, format version 1, killed view writers, Avro units, decimal parameters and `F.struct`.
