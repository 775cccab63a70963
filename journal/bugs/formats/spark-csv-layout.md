# CSV headers, quotes, NULLs and inferred types differed from Spark's

Found by a model tester (`connect-8`, `connect-18`, `reports-6`, `user-5`, `user-7`, `spark-7`, `spark-8`). A header below a blank line became a row, files matched by name, two stray quotes merged three rows, `""` was not NULL, and `01234` stayed a string.

Cause: `header` became `skip_rows=1` or Lineal's matching by name, `multiLine=false` was discarded, and inference used Lineal's rules.

Fix: `SparkLayout`, `SparkTypes` and the option `multi_line`. Spark silently mixes the columns of files with reordered headers, which 0.4.0 matched by name. Following it would have corrupted the results of upgraded programs, so that is an error. The [decision](../../spark-conventions.md) has the options and the cost.

Tests: `PathTableTest`, `ReaderTest` of `test_dataframes.py`, `DataFrameTest.readsAndWritesFilesAsSparkDoes`.
