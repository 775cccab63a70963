# A partition directory with a zone offset was refused

Script: `files-11-timestamp-partitions-refused`. Found by a model that tested the file readers.

**Symptom.** `hour=2027-01-07 10:00:00+00`, from Polars or DuckDB, failed with `CORRUPT_INPUT`.

**Cause.** `HivePartitions` parsed only local times.

**Fix.** A `TIMESTAMP` value may have an offset, which overrides the job's zone. The error for other values names
`partitions=ignore`. No cost.

**Test.** `FileTableTest.timestampPartitionMayHaveAnOffset`.
