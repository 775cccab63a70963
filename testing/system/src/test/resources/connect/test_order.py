"""A sort's order reaches the operations that depend on it. The expected rows are those of Spark 4.1.2."""

import gc
import random
import tempfile
import unittest
import uuid
from pathlib import Path

import pandas as pd
from pyspark.sql import Window
from pyspark.sql import functions as F
from test_python import SessionTest


def explode_products(batches):
    return (batch.explode("products").rename(columns={"products": "product"}) for batch in batches)


class OrderTest(SessionTest):
    def setUp(self):
        super().setUp()
        self.set_property("spark.lineal.shuffle.partitions", "3")
        rows = [(1, 10, ["a", "b"]), (3, 30, ["a"]), (2, 20, ["b", "a"])]
        self.newest_first = self.spark.createDataFrame(rows, "version int, price int, products array<string>").orderBy(F.desc("version"))

    def test_generators_and_maps_keep_the_order(self):
        exploded = self.newest_first.withColumn("product", F.explode("products"))
        mapped = self.newest_first.drop("version").mapInPandas(explode_products, "price int, product string")
        for rows in exploded, mapped, mapped.repartition("product"), exploded.repartition(1):
            self.assert_rows(rows.dropDuplicates(["product"]).select("product", "price"), [("a", 30), ("b", 20)])
        for rows in exploded, mapped:
            self.assertEqual(rows.agg(F.collect_list("product")).first()[0], list("abaab"))
            self.assertEqual([row.product for row in rows.limit(3).collect()], list("aba"))
            self.assertEqual([row.product for row in rows.coalesce(1).collect()], list("abaab"))

    def test_caches_and_maps_keep_the_order_of_files(self):
        values = [index * 37 % 101 for index in range(101)]
        directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        for index, part in enumerate([values[:50], values[50:]]):
            (directory / f"{index}.csv").write_text("".join(f"{value}\n" for value in part))
        self.spark.range(101).createOrReplaceTempView("allowed")
        steps = {
            "cache": lambda rows: rows.select("n").cache(),
            "checkpoint": lambda rows: rows.localCheckpoint(),
            "map": lambda rows: rows.mapInPandas(lambda batches: batches, "n int"),
            "subquery": lambda rows: rows.where("n IN (SELECT id FROM allowed)"),
        }
        for names in "cache", "checkpoint", "map", "cache map", "map cache", "subquery map", "subquery cache cache", "map map":
            with self.subTest(names):
                rows = self.spark.read.csv(str(directory), "n int")
                for name in names.split():
                    rows = steps[name](rows)
                numbered = rows.select(F.row_number().over(Window.orderBy(F.lit(1))), "n")
                self.assertEqual([row.n for row in sorted(numbered.collect())], values)
                self.assertEqual([row.n for row in rows.coalesce(1).collect()], values)

    def test_a_cache_stores_the_order_of_every_kind_of_source(self):
        directory = self.enterContext(tempfile.TemporaryDirectory())
        self.spark.sql("CREATE TABLE no_rows (id BIGINT)")
        self.spark.sql("CREATE TABLE one_row AS SELECT 1 AS id")
        sources = {name: self.spark.table(name) for name in ("no_rows", "one_row", "one_row.snapshots")}
        for name in "parquet", "json":
            self.spark.range(30).withColumn("part", F.col("id") % 3).write.format(name).partitionBy("part").save(f"{directory}/{name}")
            sources[name] = self.spark.read.format(name).load(f"{directory}/{name}").where("part > 0")
        for name, rows in sources.items():
            with self.subTest(name):
                expected = rows.coalesce(1).collect()
                self.assertEqual(rows.cache().coalesce(1).collect(), expected)

    def test_a_single_partition_keeps_the_partitions_of_a_map(self):
        count_rows = lambda batches: [pd.DataFrame({"n": [sum(map(len, batches))]})]
        counts = self.spark.range(0, 100, 1, 4).mapInPandas(lambda batches: iter(count_rows(batches)), "n long")
        self.assertEqual([row.n for row in counts.coalesce(1).collect()], [25] * 4)

    def test_a_cache_keeps_the_partitions_of_a_map(self):
        count_rows = lambda batches: iter([pd.DataFrame({"n": [sum(map(len, batches))]})])
        joined = self.spark.range(0, 100, 1, 4).join(F.broadcast(self.spark.range(50).distinct()), "id", "left")
        counts = joined.mapInPandas(count_rows, "n long").cache()
        self.assertEqual([row.n for row in counts.collect()], [25] * 4)

    def test_a_union_keeps_the_order_of_its_inputs(self):
        report = self.newest_first.select("price")
        total = report.agg(F.sum("price").alias("price"))
        for first in report, report.coalesce(1):
            self.assertEqual([row.price for row in first.unionByName(total).union(report).collect()], [30, 20, 10, 60, 30, 20, 10])

    def test_a_local_sort_keeps_the_ranges(self):
        rows = self.spark.range(0, 600, 1, 4).withColumn("key", F.col("id") % 20).repartitionByRange(3, "key").sortWithinPartitions("key", "id")
        keep_first = lambda batches: (pd.concat(frames).drop_duplicates("key") for frames in [list(batches)] if frames)
        self.assertEqual([row.id for row in rows.mapInPandas(keep_first, rows.schema).collect()], list(range(20)))
        self.assertEqual([row.id for row in rows.limit(2).collect()], [0, 20])

    def test_a_write_of_ranges_gives_each_key_one_file(self):
        rows = self.spark.range(0, 6_000_000, 1, 8).withColumn("key", F.col("id") % 3).repartitionByRange("key")
        rows.write.saveAsTable("ranges")
        files = self.spark.table("ranges").select("key", F.input_file_name()).distinct()
        self.assertEqual(files.count(), 3)

    def test_draws_after_a_map_depend_on_neither_filters_nor_tasks(self):
        rows = self.spark.range(0, 600, 1, 4).select((F.col("id") % 20).alias("key"), F.create_map(F.lit(1), F.lit(2)).alias("entries"))
        for mapped in rows.mapInPandas(lambda batches: batches, rows.schema), rows.groupBy("key").applyInPandas(lambda group: group, rows.schema):
            drawn = mapped.select("key", F.rand(7).alias("draw"))
            self.set_property("spark.lineal.shuffle.partitions", "3")
            expected = drawn.collect()
            self.assertEqual(len({row.draw for row in expected}), 600)
            self.set_property("spark.lineal.shuffle.partitions", "5")
            self.assertCountEqual(drawn.where("key > 9").collect(), [row for row in expected if row.key > 9])
        in_order = rows.mapInPandas(lambda batches: batches, rows.schema).withColumn("draw", F.rand(7))
        self.assertEqual([row.key for row in in_order.collect()], list(range(20)) * 30)

    def test_draws_after_a_map_ignore_columns_that_differ_between_actions(self):
        def add_scores(batch):
            scores = {"latency": [random.random() for _ in batch.index], "trace": [str(uuid.uuid4()) for _ in batch.index]}
            return batch.assign(scored_at=pd.Timestamp.now(), **scores)

        users = self.spark.range(0, 300, 1, 4).selectExpr("uuid() AS request", "unix_micros(now()) AS loaded", "id % 3 AS region", "string(id) AS user")
        copied = users.mapInArrow(lambda batches: batches, users.schema)
        schema = "scored_at timestamp, latency double, trace string, request string, loaded long, region long, user string"
        for mapped in copied.mapInPandas(lambda batches: map(add_scores, batches), schema), users.groupBy("region").applyInPandas(add_scores, schema):
            drawn = mapped.select("user", F.rand(42).alias("draw"))
            self.set_property("spark.lineal.shuffle.partitions", "1")
            training = drawn.where("draw < 0.8").collect()
            self.set_property("spark.lineal.shuffle.partitions", "3")
            validation = drawn.where("draw >= 0.8").collect()
            self.assertCountEqual([int(row.user) for row in training + validation], range(300))

    def test_draws_after_a_map_ignore_random_results_of_scalar_functions(self):
        create_uuid = F.udf(lambda: str(uuid.uuid4())).asNondeterministic()
        for request in create_uuid(), F.udf(lambda text: text[:8])("token"):
            users = self.spark.range(0, 300, 1, 4).withColumn("token", F.expr("uuid()")).select(request.alias("request"), "id")
            drawn = users.mapInArrow(lambda batches: batches, users.schema).select("id", F.rand(42).alias("draw"))
            self.assertCountEqual([row.id for row in drawn.where("draw < 0.8").collect() + drawn.where("draw >= 0.8").collect()], range(300))

    def test_each_side_of_a_cogroup_keeps_its_order(self):
        rows = self.spark.range(0, 6, 1, 3).withColumn("key", F.col("id") % 2)
        describe = lambda key, left, right: pd.DataFrame([[key[0], str([*left.id, *right.id])]])
        groups = rows.orderBy(F.desc("id")).groupBy("key").cogroup(rows.orderBy(F.col("id") % 3).groupBy("key"))
        self.assert_rows(groups.applyInPandas(describe, "key long, ids string"), [(0, "[4, 2, 0, 0, 4, 2]"), (1, "[5, 3, 1, 3, 1, 5]")])


if __name__ == "__main__":
    # The finalizers of PySpark can deadlock with several sessions.
    gc.disable()
    unittest.main()
