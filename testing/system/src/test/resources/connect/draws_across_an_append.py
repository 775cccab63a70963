"""Prints how many of 200 rows are in either half of a seeded split above a random Python map, if another partition changes between the halves."""

import tempfile
import uuid
from collections.abc import Iterator

import pandas
from pyspark.sql import SparkSession
from pyspark.sql import functions as F


def add_traces(batches: Iterator[pandas.DataFrame]) -> Iterator[pandas.DataFrame]:
    for batch in batches:
        yield batch.assign(trace=[str(uuid.uuid4()) for _ in batch.index], user=batch.id.astype(str))[["trace", "user"]]


with tempfile.TemporaryDirectory() as warehouse:
    spark = SparkSession.builder.getOrCreate()
    spark.conf.set("spark.sql.warehouse.dir", warehouse)
    spark.sql("CREATE TABLE users PARTITIONED BY (day) AS SELECT id, 1 AS day FROM range(200)")
    drawn = spark.table("users").where("day = 1").mapInPandas(add_traces, "trace string, user string").select("user", F.rand(42).alias("draw"))
    first_half = drawn.where("draw < 0.5").collect()
    spark.sql("INSERT INTO users VALUES (200, 2)")
    print(len({row.user for row in first_half + drawn.where("draw >= 0.5").collect()}))
