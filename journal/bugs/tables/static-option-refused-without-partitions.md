# A static overwrite of a table without partitions was refused

A model tester found it in the recheck of [the refusal](static-option-deletes-partitions.md). No release had it.

- **Symptom.** In a dynamic session, `option("partitionOverwriteMode", "static").insertInto(t, overwrite=True)` was refused for every table. Without partitions both modes replace all rows, and release 0.4.0 ran it.
- **Cause.** The translator did not look at the table.
- **Fix.** For that combination alone it describes the table, which needs no job, and refuses only a partitioned one.
- **Test.** `test_the_dynamic_mode_of_a_session_affects_only_insert_into_a_partitioned_table` in `test_dataframes.py`.
