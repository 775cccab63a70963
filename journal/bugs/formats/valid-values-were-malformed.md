# Values that Spark reads were NULL, dropped or 1,000 times too large

Found by a model tester (`connect-13`, `connect-17`, `reports-8`, `reports-9`, `reports-10`). The tolerant modes lost epoch seconds and single quotes in JSON, and `.5` under the pattern `SSS`. `12,500` in a `DOUBLE` was 12500.

Cause: Lineal's parsers are stricter than Spark's on purpose, and `decimal_separator=.` also permits grouping.

Fix: `SparkValues`. Its patterns are those of `to_timestamp`, now `SparkDateTimeFormat` in `core`. The [decision](../../spark-conventions.md) has the options and the cost.

Tests: `PathTableTest`, `DataFrameTest.readsAndWritesFilesAsSparkDoes`.
