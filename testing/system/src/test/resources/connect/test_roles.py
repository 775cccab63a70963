"""Takes a directory with a CSV file as its argument. The cluster has the tokens analyst (read) and nightly (write)."""

import os
import sys
import uuid

from pyspark.errors import PySparkException
from pyspark.sql import SparkSession, functions as F

URL = os.environ.pop("SPARK_REMOTE").split(";token=")[0]
SESSION_ID = uuid.uuid4()


def connect_as(name):
    return SparkSession.builder.remote(f"{URL};token={name}-0123456789;user_id=same;session_id={SESSION_ID}").create()


def assert_denied(action):
    try:
        action()
    except PySparkException as error:
        assert "may not" in str(error), error
    else:
        raise AssertionError("The action was permitted")


nightly, analyst = connect_as("nightly"), connect_as("analyst")
nightly.range(10).write.saveAsTable("t")
nightly.range(1).createTempView("own_view")

# Equal user and session ids do not give another token's session.
assert not analyst.catalog.tableExists("own_view")
assert analyst.table("t").count() == 10

# Uploads and caches are files of the session.
assert analyst.createDataFrame([(index,) for index in range(10_000)], "a INT").count() == 10_000
cached = analyst.table("t").selectExpr("rand() AS r").cache()
assert sorted(cached.collect()) == sorted(cached.collect())

assert_denied(lambda: analyst.range(1).write.mode("append").saveAsTable("t"))
assert_denied(lambda: cached.write.saveAsTable("u"))
assert_denied(lambda: analyst.range(1).write.csv(sys.argv[1] + "/export"))
assert_denied(lambda: analyst.sql("DROP TABLE t"))
assert_denied(lambda: analyst.sql("CREATE NAMESPACE db"))
assert_denied(lambda: analyst.read.csv(sys.argv[1]).schema)
assert_denied(lambda: nightly.read.csv(sys.argv[1]).collect())
for session in nightly, analyst:
    session.udf.register("get_one", lambda: 1)
    assert_denied(lambda: session.sql("SELECT upper(get_one())").collect())
    assert_denied(lambda: session.range(1).mapInArrow(lambda batches: batches, "id long").localCheckpoint())
analyst.conf.set("spark.sql.warehouse.dir", os.path.dirname(sys.argv[1]))
assert_denied(lambda: analyst.table(os.path.basename(sys.argv[1])).collect())
assert nightly.table("t").count() == 10

# The SQL of a redacted job cannot be parsed, and must still discard the caches that the job outdates.
nightly.sql("CREATE VIEW v AS SELECT 'a' AS name, 1 AS n")
view, table = nightly.table("v").cache(), nightly.table("t").cache()
assert (view.first().name, table.count()) == ("a", 10)
nightly.sql("DELETE FROM t WHERE id = 3")
nightly.sql("CREATE OR REPLACE VIEW v AS SELECT 'b' AS name, 2 AS n")
assert (nightly.table("v").first().name, table.count()) == ("b", 9)

# Redaction replaces the names that are made from literals, and no others.
contacts = nightly.createDataFrame([("email", "a@b", {"city": "x"})], "channel string, email string, home struct<city: string>")
for frame in (
    contacts.toDF("kind", "address", "place"),
    contacts.withColumnRenamed("email", "address"),
    contacts.where(F.col("channel") == "email"),
    contacts.select(contacts.home["city"], F.struct("email"), F.length("email") + 1),
    contacts.describe("email"),
):
    assert frame.toArrow().schema.names == frame.columns, frame.columns
assert contacts.first().home.city == "x"
counts = contacts.agg(F.count_if(F.length("email") == 4915112345678), F.count_if(F.col("email") == "o'brien@b"))
assert list(counts.toPandas().columns) == ["_c0", "_c1"]
assert list(contacts.groupBy("channel").pivot("email", ["a@b"]).count().toPandas().columns) == ["channel", "_c1"]
assert list(counts.localCheckpoint().toPandas().columns) == ["_c0", "_c1"]
pivoted = contacts.groupBy("channel").pivot("email").count()
sums = pivoted.groupBy().sum()
for frame in sums, sums.groupBy().max(), pivoted.localCheckpoint().groupBy().avg():
    assert [tuple(row) for row in frame.collect()] == [(1,)]
for frame in pivoted.fillna(0), pivoted.dropna(), pivoted.replace(2, 3), pivoted.select(pivoted.columns), pivoted.select([name.upper() for name in pivoted.columns]), pivoted.dropDuplicates(), pivoted.cache().groupBy("channel").min():
    assert [tuple(row) for row in frame.collect()] == [("email", 1)]
for frame in pivoted.describe(), pivoted.summary("count"), pivoted.unpivot("channel", None, "name", "total"):
    assert frame.collect()
assert list(contacts.withColumn("kind", F.lit("channel")).groupBy("channel").pivot("kind", ["channel", "web"]).count().toPandas().columns) == ["channel", "channel", "_c2"]
transposed = contacts.select("email", "channel").transpose()
assert transposed.columns == ["key", "a@b"]
assert list(transposed.toPandas().columns) == ["key", "_c1"]
assert transposed.select(transposed.columns).first()[1] == "email"
assert [tuple(row) for row in transposed.transpose().collect()] == [("a@b", "email")]
assert [tuple(row) for row in contacts.select("channel", "email").transpose("email").collect()] == [("channel", "email")]
