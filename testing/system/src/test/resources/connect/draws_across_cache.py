"""Prints how many rows are in both halves of a draw whose input, a sample with the same seed, is cached between the two actions."""

from pyspark.sql import SparkSession
from pyspark.sql import functions as F

rows = SparkSession.builder.getOrCreate().range(1000).sample(0.5, 7)
drawn = rows.withColumn("draw", F.rand(7))
lower_ids = {row.id for row in drawn.where("draw < 0.5").collect()}
rows.cache()
print(len(lower_ids & {row.id for row in drawn.where("draw >= 0.5").collect()}))
