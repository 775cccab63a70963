# Two accepted properties of exports were ignored

Found by a model tester (`user-11`). `spark.sql.files.maxRecordsPerFile` and `spark.sql.parquet.compression.codec` had no effect on the exported files.

Cause: `SetStatements` listed them among the properties that only tune Spark.

Fix: they are settings, and the defaults of the export's options. Refusing them would have failed programs that set them and write only tables. The cost is a copy of each page that spans two files.

Test: `ExportTest.propertiesOfSparkDecideTheFiles`.
