# Manifest bounds had a zero that the file does not contain

No script; a lead from a model's review of the design, reproduced with Spark 4.1 and Iceberg 1.12.

**Symptom.** The lower bound of a column with 0.0 was -0.0. Spark's Iceberg runtime answers `min` and `max` from these bounds.

**Cause.** Parquet requires that a zero bound covers both signs, and the manifest got the same bounds. Iceberg orders -0.0
before 0.0.

**Fix.** Bounds are exact, and only the footer's are widened. An upper bound of -0.0 is left out of the manifest, because Iceberg
would skip the file for `x = 0`.

**Cost.** Iceberg's filters distinguish the two zeros, so Spark's `x = -0.0` now misses a file whose minimum is 0.0, as it does in
Spark's own tables. Existing manifests keep their bounds.

**Test.** `ParquetMetadataTest.boundsOfAManifestKeepTheSignOfZero`. `DataFileWriterTest` expected the wrong bound.
