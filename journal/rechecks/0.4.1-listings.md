# Recheck of stored schemas, refreshes, shared calls, names and the shell's views

A model tester ran these on real processes:

| Programs | Compared with |
| --- | --- |
| 31 on types, CSV options, caches after writes, names with `${`, and unsampled columns | 0.4.0 and Spark 4.1.2 |
| 7 on nested keys, positional unions, shared random calls, and 24 refreshes during 40 actions | 0.4.0 |
| 120 generated ones with shared Python calls, joins and windows | The same with built-in expressions |
| 3 on refreshes and caches in MinIO; one upgrade from 0.4.0 and one killed leader between actions | The manual |
| 4 shell scripts with 19 views | 0.4.0 |
| The 7 reproductions of the fixed bugs, and `cluster start` on a taken port | |

Three regressions are fixed, and each test fails without its fix:
[a view confirmed a CSV header](../bugs/command-line/shell-view-confirms-a-csv-header.md), [an upgraded cache missed a write](../bugs/sql/upgraded-cache-misses-a-write.md), and [a right overwrite was refused](../bugs/tables/static-option-refused-without-partitions.md).
[A refresh changes another reader](../bugs/sql/refresh-changes-another-reader.md) is open.

An unsampled Parquet or CSV column under `unionByName` or `to` was NULL in Spark too, and had its values in both with `mergeSchema`.

These differences remain:

- `unionByName` fails with `CORRUPT_INPUT` on an unsampled JSON key also after a `drop` or rename of that key, or a `select` of all sampled keys. Release 0.4.0 had the right sums.
- A positional `union` ignores an unsampled JSON key, as in 0.4.0. Spark refuses the different column counts.
- A reader parses a `TIMESTAMP` partition value in the session's current zone, as in 0.4.0. Spark without Connect kept the zone of the reader's creation.
- A column without an alias in a shell's view with a `*` is named after a parameter's value, and no longer after `${name}`.

Not tried: Avro columns outside the sample, a failover to a standby, and `cluster start` on a later release's state.
