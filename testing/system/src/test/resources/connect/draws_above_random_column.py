"""Prints how many of 300 rows are in either half of a seeded split, above a map whose first column is a new UUID in each action."""

import uuid

from pyspark.sql import SparkSession
from pyspark.sql import functions as F


def add_traces(batches):
    for batch in batches:
        yield batch.assign(trace=[str(uuid.uuid4()) for _ in batch.index], user=batch.id.astype(str))[["trace", "user"]]


users = SparkSession.builder.getOrCreate().range(0, 300, 1, 4)
drawn = users.mapInPandas(add_traces, "trace string, user string").select("user", F.rand(42).alias("draw"))
print(len({row.user for row in drawn.where("draw < 0.8").collect() + drawn.where("draw >= 0.8").collect()}))
