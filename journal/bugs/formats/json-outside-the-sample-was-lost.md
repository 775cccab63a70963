# JSON keys and malformed lines outside the sample were lost

Found by a model tester (`user-12`, `user-13`). `drop("ip")` hid an unsampled key, and an unsampled malformed line became a row of NULLs without `_corrupt_record`.

Cause: only a scan of all columns checked the keys, and nothing checked that the corrupt record had a column.

Fix: the DataFrame reader sets `check_columns`, under which both fail the job, and small tables are sampled completely. `* EXCEPT`, `drop` and `withColumn` set it for other tables. The [decision](../../spark-conventions.md) has the options and the cost.

Tests: `ReaderTest` of `test_dataframes.py`.
