# Spark's readers listed other files and partitions

Found by a model tester (`connect-7`, `reports-13`, `user-3`). `spark.read.csv(dir)` also returned the rows of `dir/processed/`, and `logs/date=*/*.json` replaced the stored `date` by the directory's. A later tester (`spark-9`) found that a glob omitted a hidden directory, even one that it named.

Cause: the readers used the listing of `--table`, which is recursive, and derives partitions below a glob's literal prefix.

Fix: `SparkListing` makes each match a root, also a hidden one that stages no output, and enters only partitions. `basePath` is accepted, because globs would otherwise have lost their partition columns without a remedy. The [decision](../../spark-conventions.md) has the options and the cost.

Tests: `PathTableTest`, `DataFrameTest.readsAndWritesFilesAsSparkDoes`.
