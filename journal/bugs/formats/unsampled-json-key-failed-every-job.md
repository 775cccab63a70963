# A JSON key outside the sample failed jobs that did not depend on it

Found by a model tester, before the release. With 300 files and one rare key, `spark.read.json(path).select("id")`, `count()`, SQL over its temporary view and `withColumn("ip", ...).select("id")` failed with `CORRUPT_INPUT`. 0.4.0 and Spark gave the right rows.

Cause: the [fix for lost keys](json-outside-the-sample-was-lost.md) set `check_columns` for every inferred JSON DataFrame, and for every table below a `drop`, a replacing `withColumn` or `* EXCEPT`.

Fix: a result can depend on a missing column in two ways, and only those are checked.

- The scan reads all columns but those that the script omits by name. `colRegex` and `describe` count as omitting the others.
- The client has received the path's columns, so that its code may have acted on them. The session stores a marker for the path, which survives a change of leader.

Still refused: PySpark also requests the columns for `df.name`, `printSchema` and `groupBy().sum`, and the server cannot distinguish those from `df.columns`. Only inference from all files would remove that.

Tests: `test_a_json_key_outside_the_sample_fails_only_jobs_that_can_depend_on_it`, `PathTableTest`. Cost: one lookup in the state directory per analysis of such a table; not timed.
