"""Prints the row count of a reader after a view over another reader of its path is refreshed. Spark prints 1."""

import os
import pathlib

from pyspark.sql import SparkSession

spark = SparkSession.builder.getOrCreate()
input_directory = pathlib.Path(os.environ["CLUSTER_DIRECTORY"], "landing")
input_directory.mkdir()
(input_directory / "1.json").write_text('{"id": 1}\n')
earlier_rows = spark.read.json(str(input_directory))
assert earlier_rows.count() == 1
spark.read.json(str(input_directory)).createTempView("landing")
(input_directory / "2.json").write_text('{"id": 2}\n')
spark.catalog.refreshTable("landing")
assert spark.table("landing").count() == 2
print(earlier_rows.count())
