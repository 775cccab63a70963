# Two partition directories became one value

Found by a model tester (row R24). `version=1.1` and `version=1.10` were both the `DOUBLE` 1.1, as in Spark.

Cause: each value's syntax alone decided the type.

Fix: `HivePartitions` keeps the text if the inferred type would merge two directories, which includes `month=1` beside `month=01`. Keeping the text whenever a number prints differently was rejected: `month=01` alone is common, and an `INT` in Spark. A declared or stored type still applies. It costs one more parse for each distinct value.

Test: `PathTableTest`.
