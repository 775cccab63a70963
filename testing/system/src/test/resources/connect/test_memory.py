"""Each request would exhaust the heap of 512 MiB that the coordinator has."""

from concurrent.futures import ThreadPoolExecutor

import pyarrow
from pyspark.errors import PySparkException
from pyspark.sql import SparkSession

spark = SparkSession.builder.getOrCreate()


def assert_refused(action, expected_message):
    try:
        action()
    except PySparkException as error:
        assert expected_message in str(error), error
    else:
        raise AssertionError("The action was not refused")


one_long_value = spark.sql("SELECT IF(id = 0, repeat('x', 1000000), 'y') AS s FROM range(2000)")
assert_refused(lambda: one_long_value.show(2000, truncate=False), "show fewer rows")
assert_refused(lambda: one_long_value.show(2000, truncate=False, vertical=True), "show fewer rows")
one_long_value.show(2000)

long_values = spark.sql("SELECT id, repeat(CAST(id AS STRING), 50000) AS s FROM range(1000, 1500)")
assert_refused(lambda: long_values.groupBy().pivot("s").count().collect(), "select fewer rows")

# Truncation comes before the limit, so rows of documents or images can be shown.
documents = spark.sql(
    """SELECT s, CAST(s AS BINARY) AS b, sequence(id, 100000) AS a, map(1, struct(s)) AS m, NULL AS n
       FROM (SELECT id, repeat(CAST(id % 10 AS STRING), 1000000) AS s FROM range(20))"""
)
first_line = documents._show_string(truncate=10).splitlines()[3]
assert first_line == "|0000000...|[30 30 ...|[0, 1, ...|{1 -> {...|NULL|", first_line

local = spark.createDataFrame(pyarrow.table({"n": pyarrow.array(range(1_920_000), pyarrow.int32())}))
with ThreadPoolExecutor(12) as executor:
    assert list(executor.map(lambda _: local.count(), range(12))) == [1_920_000] * 12
