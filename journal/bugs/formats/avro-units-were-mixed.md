# Avro integers of different units were mixed

Found by a model, from a report about Spark.

**Symptom.** 1.5 s was 1500 in a file with `time-millis` and 1500000 in one with `time-micros`, in one `BIGINT` column.

**Cause.** The logical type was dropped before the files' schemas were merged.

**Fix.** `IntegerUnits` records each field's unit in the sample, and the scan refuses another one. Converting would have changed the values of tables that have only `time-millis`.

**Test.** `AvroReaderTest.integersOfDifferentUnitsAreNotMerged`.
