"""Needs a cluster with the pools "nightly" and "adhoc", the latter with a short timeout."""

from pyspark.errors import PySparkException
from pyspark.sql import SparkSession


def get_error(sql: str) -> str:
    try:
        spark.sql(sql).collect()
    except PySparkException as error:
        return str(error)
    raise AssertionError(f"{sql} succeeded")


spark = SparkSession.builder.appName("notebook").config("spark.scheduler.pool", "nightly").getOrCreate()
spark.conf.set("spark.lineal.label.team", "ads")
assert spark.range(7).count() == 7

spark.conf.set("spark.scheduler.pool", "adhoc")
assert "timeout of pool 'adhoc'" in get_error("SELECT max(rand()) FROM range(10000000000000)")

spark.conf.set("spark.scheduler.pool", "missing")
assert "Unknown pool 'missing'" in get_error("SELECT max(id) FROM range(3)")
