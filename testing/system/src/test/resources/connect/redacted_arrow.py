"""Prints the values that toArrow() returns for a column that redaction renames, or its error."""

from pyspark.sql import SparkSession
from pyspark.sql import functions as F

spark = SparkSession.builder.getOrCreate()
spark.conf.set("spark.lineal.redact", "true")
try:
    print(spark.range(1).select(F.col("id") + 12345).toArrow()[0].to_pylist())
except ValueError as error:
    print(error)
