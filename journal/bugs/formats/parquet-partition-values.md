# Partition values of `USING parquet` differed from Spark's

Script: `sql-K31-parquet-partition-values`, part of a known bug. Found by a model that compared queries with Spark.

- **Symptom.** `count(p)` counted an empty partition value, which is NULL in Spark. Two timestamps of the repeated hour stayed distinct, which Spark merges.
- **Cause.** Spark names a directory after the value's text. Lineal creates an Iceberg table, which keeps the value.
- **Rejected.** Spark's values. In Spark 4.3.0, a dynamic overwrite of the second 01:30 deleted the row of the first, and one of `''` deleted the row of the NULL partition.
  Refusing every `STRING` partition column would stop ordinary scripts.
- **Fix.** The table records such partition columns beside its declared types, and each write fails on a value that Spark would change.
  The planner now also knows that this check, and that of `VARCHAR(n)`, can fail.
- **Cost.** The refusal depends on the rows. Tables of earlier releases have no record, and accept the values as before. A plan's column declarations have one more field.
- **Test.** `PartitionValueTest.parquetTableRefusesValuesThatSparksDirectoriesChange`.
