# DataFrame writers inherited the session's dynamic overwrite mode

Found by a model tester (`connect-11`, `reports-12`). In a dynamic session, `format("iceberg").mode("overwrite").save(t)` kept old partitions, and `insertInto(overwrite=True)` of no rows kept an unpartitioned table's rows.

Cause: both became a plain `INSERT OVERWRITE`. In Spark, `save` ignores the session's mode, `insertInto` applies it only to a partitioned table, and Iceberg's `overwrite-mode` can only make an overwrite dynamic.

Fix: each writer states its mode, and `insertInto` uses the new `dynamic_if_partitioned`. Asking the catalog during the translation was rejected: the text of a resent request must not depend on the table's state. No cost.

Tests: `WriterTest` of `test_dataframes.py`, `DataFrameTest.readsAndWritesFilesAsSparkDoes`.
