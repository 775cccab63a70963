# Recheck of Spark's readers and writers (G11)

A model tester ran about 200 small programs on Spark 4.1.2, 0.4.0 and the new build, and compared rows and types. They covered samples, CSV headers, globs, partitions, encodings, number spellings, Spark's `.crc` files and text exports. Avro unions and the overwrite modes of tables were not tried.

Fixed: [unsampled JSON keys failed unrelated jobs](../bugs/formats/unsampled-json-key-failed-every-job.md), and [eight other results](../bugs/formats/spark-conventions-changed-right-results.md).

These were right in 0.4.0 and Spark, and are still refused, each with a remedy:

- Any job on a large inferred JSON DataFrame with an unsampled key, once the client has received its columns.
- A selection of all columns of the largest CSV file, if a smaller file has a further column.
- CSV files with reordered headers, also if the query reads no moved column.
- A misplaced quote in a CSV header, with a declared schema.
- `max` of a partition column with both `1` and `01`.

These differ from 0.4.0 without an error, equal Spark, and are in UPGRADING.md: skipped subdirectories, also for ``format.`path` ``; NULL in a declared column of `day=*`; renamed CSV headers that match by position; a glob that matches a hidden directory. A quoted line break without `multiLine` is an error, and loses no row.

## The changed test

`test_a_json_key_outside_the_sample_is_not_dropped` is as strict as before. Its 40 files are now sampled completely, so it expects the column, and it keeps the old assertion with `sample_files=16`. It no longer exceeded the default sample; the new test with 300 files does.
