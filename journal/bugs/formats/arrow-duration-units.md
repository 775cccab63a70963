# Arrow durations were read without their unit

No script; a lead from a model's review of the design, reproduced with files from pyarrow.

**Symptom.** A duration that was declared as `INTERVAL DAY TO SECOND` was taken for microseconds, so 2 s in nanoseconds became
2,000 s. Without a schema, files of different units were mixed in one `BIGINT` column.

**Cause.** Parquet stores a plain integer. The unit is only in the footer's `ARROW:schema`, which was not read.

**Fix.** `ArrowDurations` reads the units. A declared interval is converted from each file's unit. The sample's unit of an
inferred column goes to the scan, which refuses a file with another one. A declared `BIGINT` still reads the stored integers.

**Cost.** No row group is skipped by a duration that is declared as an interval.

**Test.** `ArrowDurationTest`.

**Follow-up.** `recheck-44-duration-in-map-loses-unit`, found by a model that tested this fix: a map's key and value were matched by name,
and pyarrow renames them in the Parquet schema only. They now match by position.
