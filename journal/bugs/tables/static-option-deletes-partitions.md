# A writer's option deleted partitions that Spark keeps

A model tester's lead, confirmed with Spark 4.1.2 and Iceberg 1.12.0 in 36 combinations of the session's mode, both options and `insertInto` or `save`.

- **Symptom.** In a dynamic session, `option("partitionOverwriteMode", "static").insertInto(t, overwrite=True)` replaced the whole table. Spark replaces only the partitions that get rows.
- **Cause.** Spark ignores that option for an Iceberg table. Lineal applied it.
- **Fix.** The combination is refused before anything changes, [if the table is partitioned](static-option-refused-without-partitions.md). Ignoring the option would silently keep old rows for a program that follows the manual of 0.4.0.
- **Unchanged.** With the value `dynamic` in a static session, or with `save`, Spark deletes all partitions. Lineal keeps those without new rows, as its manual promises.
- **Test.** `test_the_dynamic_mode_of_a_session_affects_only_insert_into_a_partitioned_table` in `test_dataframes.py`.
