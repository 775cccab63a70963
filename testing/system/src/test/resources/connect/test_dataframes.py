"""What programs.py and the doctests do not cover: draws, files, tables, limits and refusals."""

import datetime
import decimal
import gc
import json
import os
import pathlib
import subprocess
import sys
import tempfile
import unittest

import pandas
from pyspark import errors
from pyspark.sql import Observation, SparkSession, Window
from pyspark.sql import functions as F
from pyspark.sql.types import StructType

EXAMPLES = pathlib.Path(os.environ["LINEAL"]).parent.parent / "examples"
sys.path.append(str(EXAMPLES))
import attribution


def read_rows(frame):
    return sorted((tuple(row) for row in frame.collect()), key=repr)


class SessionTest(unittest.TestCase):
    def setUp(self):
        self.spark = SparkSession.builder.create()
        self.addCleanup(self.spark.stop)
        self.directory = pathlib.Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.spark.conf.set("spark.sql.warehouse.dir", str(self.directory / "warehouse"))

    def assert_refused(self, message, action):
        with self.assertRaisesRegex(errors.AnalysisException, message):
            action()

    def write_file(self, name, text):
        path = self.directory / name
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(text)
        return str(path)


class AttributionTest(SessionTest):
    def test_has_the_plan_and_the_rows_of_the_script(self):
        logs = self.directory / "logs"
        subprocess.run(
            [os.environ["LINEAL"], "generate", "--clicks=20000", "--data=realistic", "--worker-cores=2", f"--output={logs}"],
            check=True, capture_output=True)
        names = ["clicks", "orders", "hot_visitors", "salts"]
        tables = [self.spark.read.parquet(str(logs / name)) for name in names]
        for name, table in zip(names, tables):
            table.createTempView(name)
        self.spark.conf.set("spark.lineal.scan.late_materialization", "exceptions")
        script = (EXAMPLES / "attribution.sql").read_text().replace("INSERT OVERWRITE attributed_clicks", "")

        def list_operators(frame):
            lines = frame._explain_string().splitlines()
            return [line.split()[0] for line in lines if line.startswith(("Stage", "    ")) and "Project" not in line]

        for draw in [F.expr("rand()"), F.rand()]:
            result = attribution.attribute_clicks(*tables, draw)
            result.writeTo("attributed_clicks").createOrReplace()

            self.assertIn("ExceptionMerge", list_operators(result))
            self.assertEqual(list_operators(result), list_operators(self.spark.sql(script)))
            self.assertEqual(read_rows(self.spark.sql((EXAMPLES / "attribution_check.sql").read_text())), [(0, 1)])
            self.assertGreater(self.spark.table("attributed_clicks").select("salt").distinct().count(), 10)


class DrawTest(SessionTest):
    def test_a_dataframe_with_several_readers_draws_once(self):
        drawn = self.spark.range(0, 500, 1, 4).withColumn("draw", F.expr("rand()"))
        self.assertEqual(drawn.join(drawn, ["id", "draw"]).count(), 500)
        self.assertEqual(drawn.union(drawn).distinct().count(), 500)

    def test_generated_seeds_repeat_in_each_action(self):
        drawn = self.spark.range(0, 200, 1, 3).select(F.rand(), F.uuid(), F.randstr(12), F.shuffle(F.sequence(F.lit(1), F.lit(20))))
        rows = read_rows(drawn)
        self.assertEqual(read_rows(drawn), rows)
        self.assertEqual([len({str(row[i]) for row in rows}) for i in range(4)], [200] * 4)

    def test_only_a_seed_of_the_user_is_refused(self):
        rows = self.spark.range(4000)

        def list_uses(draw):
            return [
                rows.select(F.when(draw < 0.5, 1).when(draw < 0.5, 0).otherwise(0).alias("x")).where("x = 1"),
                rows.where(F.exists(F.array("id"), lambda _: draw < 0.5)),
                rows.join(self.spark.range(1).toDF("other"), draw < 0.5, "left").where("other = 0"),
            ]

        for frame in list_uses(F.rand()):
            self.assertAlmostEqual(frame.count(), 2000, delta=300)
        for frame in list_uses(F.rand(7)):
            self.assert_refused(r"rand\(7\)", frame.count)

    def test_the_parts_of_a_split_are_disjoint_and_complete(self):
        self.spark.range(0, 3000, 1, 5).select("id", (F.col("id") % 1000).alias("key")).write.saveAsTable("numbers")
        table = self.spark.table("numbers")
        for frame in [table, table.select("key"), table.groupBy("key").count(), table.repartition(7).withColumn("r", F.rand())]:
            parts = [read_rows(part) for part in frame.randomSplit([0.1] * 3 + [0.7])]
            self.assertTrue(all(parts))
            self.assertEqual(sorted(sum(parts, []), key=repr), read_rows(frame))

    def test_samples_have_their_fractions(self):
        rows = self.spark.range(10000)
        sample = rows.sample(0.3, seed=1)
        self.assertAlmostEqual(sample.count(), 3000, delta=200)
        self.assertEqual(rows.subtract(sample).count(), 10000 - sample.count())
        repeated = rows.sample(True, 2.0, 1)
        self.assertAlmostEqual(repeated.count(), 20000, delta=600)
        self.assertAlmostEqual(repeated.distinct().count(), 8647, delta=200)
        strata = dict(rows.select((F.col("id") % 4).alias("k")).sampleBy("k", {0: 1.0, 1: 0.2}, 1).groupBy("k").count().collect())
        self.assertEqual((sorted(strata), strata[0]), ([0, 1], 2500))
        self.assertAlmostEqual(strata[1], 500, delta=80)


class ColumnTest(SessionTest):
    def test_resolves_columns_by_their_dataframe(self):
        frame = self.spark.createDataFrame([(1, 2), (2, 3)], "a int, b int")
        left, right = frame.alias("l"), frame.alias("r")
        self.assertEqual(read_rows(left.join(right, left.b == right.a).select(left.a, right.b, right["r.a"])), [(1, 3, 2)])
        totals = frame.groupBy("a").agg(F.sum("b").alias("total"))
        self.assertEqual(frame.join(totals, frame.a == totals.a).count(), 2)
        self.assertEqual(frame.select("a").where(frame.b > 2).orderBy("b").collect()[0].a, 2)
        self.assertEqual(read_rows(frame.groupBy("a").count().where(F.max("b") == 2)), [(1, 1)])
        self.assert_refused("ambiguous", frame.join(frame, frame.a == frame.b).collect)
        self.assert_refused("'a' does not exist", frame.withColumn("a", F.lit(0)).select(frame.a).collect)
        self.assert_refused("beside an aggregate", frame.select("a", F.sum("b")).collect)

    def test_keeps_text_as_data(self):
        names = ["select", "a.b", "x`y", "$1", "it's -- /*"]
        values = ("'), (1", "\\'", "${x}", "$1 = ;", "\n")
        frame = self.spark.createDataFrame([values], names).select("*", F.lit(values[2]).alias(")"))
        self.assertEqual((frame.columns, read_rows(frame)), (names + [")"], [values + ("${x}",)]))
        self.assertRaises(errors.AnalysisException, frame.selectExpr("1), $9 = limit($1)(0").collect)
        self.assertEqual(read_rows(self.spark.sql("SELECT 1-:n, ':n' -- :n", {"n": -2})), [(3, ":n")])

    def test_a_name_has_no_parameter(self):
        for name in ["${y}", "a`${$}{y}${"]:
            column = F.col("`" + name.replace("`", "``") + "`")
            frame = self.spark.range(1).select(F.col("id").alias(name)).select(column, F.struct(column).alias("s"))
            frame.createOrReplaceTempView("named")
            copies = [frame, frame.to(frame.schema), self.spark.table("named"), self.spark.createDataFrame(frame.collect(), frame.schema),
                      self.spark.read.schema(frame.schema).json(self.write_json_line({name: 0, "s": {name: 0}}))]
            for copy in copies:
                self.assertEqual(copy.first().asDict(recursive=True), {name: 0, "s": {name: 0}})

    def write_json_line(self, record):
        path = pathlib.Path(self.enterContext(tempfile.TemporaryDirectory())) / "row.json"
        path.write_text(json.dumps(record))
        return str(path)

    def test_keeps_the_types_of_literals(self):
        values = [-0.0, float("inf"), decimal.Decimal("-1.50"), b"\x00", datetime.timedelta(days=-1, microseconds=1),
                  datetime.datetime(1969, 1, 2, 3, 4, 5, 6), datetime.date(1, 1, 1), -(2**63), None]
        self.assertEqual(repr(list(self.spark.range(1).select([F.lit(value) for value in values]).first())), repr(values))

    def test_declares_nullability(self):
        frame = self.spark.range(3).join(self.spark.range(2).toDF("other"), F.expr("id = other"), "left").select(
            "id", "other", F.col("id") + 1, F.coalesce("other", F.lit(0)), F.rank().over(Window.orderBy("id")))
        self.assertEqual([field.nullable for field in frame.schema], [False, True, False, False, False])

    def test_numbers_the_partitions(self):
        self.assertEqual(read_rows(self.spark.range(0, 6, 1, 3).groupBy(F.spark_partition_id()).count()), [(0, 2), (1, 2), (2, 2)])

    def test_runs_a_chain_of_500_columns(self):
        sys.setrecursionlimit(10000)
        frame = self.spark.range(0, 50, 1, 3).orderBy(F.desc("id")).withColumn("x", F.col("id"))
        for index in range(500):
            frame = frame.withColumn("x", F.expr(f"if(x > {index}, x, x + 1)"))
        self.assertEqual([tuple(row) for row in frame.collect()], [(i, 500) for i in range(49, -1, -1)])

    def test_reads_large_local_data(self):
        self.spark.conf.set("spark.sql.session.localRelationCacheThreshold", 100_000)
        for row_count in [3000, 25_000]:
            data = pandas.DataFrame({"id": range(row_count), "a b": [[str(i)] for i in range(row_count)], "none": None})
            self.assertEqual([tuple(row) for row in self.spark.createDataFrame(data).collect()], [tuple(row) for row in data.values])

    def test_a_view_keeps_the_view_that_it_replaces(self):
        self.spark.range(5).createOrReplaceTempView("v")
        self.spark.table("v").createTempView("first")
        for _ in range(2):
            self.spark.sql("SELECT id FROM v WHERE id > (SELECT min(id) FROM v)").createOrReplaceTempView("v")
        self.assertEqual(read_rows(self.spark.table("v")), [(2,), (3,), (4,)])
        self.spark.catalog.dropTempView("v")
        self.assertEqual(self.spark.table("first").count(), 5)


class ReaderTest(SessionTest):
    def test_reads_csv_with_the_defaults_of_spark(self):
        path = self.write_file("t/day=7/a.csv", 'id,big,when,text\n1,3000000000,01/02/2024,"a\\"b"\n2,1,03/04/2024,\n')
        root = str(self.directory / "t")
        self.assertEqual(self.spark.read.csv(path).dtypes, [(f"_c{i}", "string") for i in range(4)])
        self.assertEqual(self.spark.read.csv(path).count(), 3)
        self.assertEqual(read_rows(self.spark.read.csv(root, header=True)),
                         [("1", "3000000000", "01/02/2024", 'a"b', 7), ("2", "1", "03/04/2024", None, 7)])
        self.assertEqual([kind for _, kind in self.spark.read.csv(path, header=True, inferSchema=True).dtypes],
                         ["int", "bigint", "string", "string"])
        by_position = self.spark.read.csv(path, "big int, id long, c string, d string", header=True)
        self.assertEqual(read_rows(by_position.select("big", "id")), [(1, 3000000000), (2, 1)])
        with_partition = self.spark.read.csv(root, "day string, a int, b long, c string, d string", header=True)
        self.assertEqual(read_rows(with_partition.select("day", "a")), [("7", 1), ("7", 2)])
        unclear = self.write_file("unclear.csv", 'a,b,c\n"1,234",01/02/2024 10:00,NULL\n980,,1\n')
        self.assertEqual(read_rows(self.spark.read.csv(unclear, header=True)), [("1,234", "01/02/2024 10:00", "NULL"), ("980", None, "1")])

    def test_sorts_json_fields_and_reads_lines(self):
        path = self.write_file("a,b.json", '{"z": 1, "a": {"y": "s", "x": [2.5]}}\n\n')
        self.assertEqual(self.spark.read.json(path).dtypes, [("a", "struct<x:array<double>,y:string>"), ("z", "bigint")])
        self.assertEqual(read_rows(self.spark.read.text(path).select(F.length("value"))), [(0,), (37,)])
        self.assertRegex(self.spark.read.json(path).select("z").select(F.input_file_name()).first()[0], r"b\.json$")

    def test_a_json_key_outside_the_sample_is_not_dropped(self):
        for index in range(40):
            self.write_file(f"t/{index:02}.json", '{"z": 1, "a": 2%s}\n' % (', "rare": 3' if index == 1 else ""))
        root = str(self.directory / "t")
        self.assertEqual(self.spark.read.json(root).columns, ["a", "rare", "z"])
        sampled = self.spark.read.option("sample_files", 16)
        self.assertRaisesRegex(errors.PySparkException, "rare", sampled.json(root).collect)
        self.assertRaisesRegex(errors.PySparkException, "rare", sampled.json(root).drop("z").collect)
        self.assertRaisesRegex(errors.PySparkException, "rare", self.spark.sql(f"TABLE json.`{root}?sample_files=16`").drop("z").collect)
        self.assertEqual(len(sampled.option("check_columns", False).json(root).collect()), 40)

    def test_a_json_key_outside_the_sample_fails_only_jobs_that_can_depend_on_it(self):
        for index in range(300):
            self.write_file(f"t/day={index % 2}/{index:03}.json", '{"id": 1, "ip": 2, "tags": [3]%s}\n' % (', "rare": 4' if index == 3 else ""))
        root = str(self.directory / "t")
        frame = self.spark.read.json(root)
        frame.createOrReplaceTempView("events")
        selections = [frame.select("id"), frame.withColumn("ip", F.lit(0)).select("id"), self.spark.sql("SELECT id FROM events")]
        self.assertEqual(frame.select("id").where("id > 0").columns, ["id"])
        self.assertEqual([len(selection.collect()) for selection in selections], [300] * 3)
        for open_selection in [
            frame,
            frame.drop("ip").drop("id").where("day = 1"),
            frame.withColumnRenamed("ip", "address").drop("address"),
            frame.withColumn("ip", F.lit(0)),
            frame.select(frame.colRegex("`(id|r.*)`")),
            frame.describe(),
        ]:
            self.assertRaisesRegex(errors.PySparkException, "'rare'", open_selection.collect)
        self.assertNotIn("rare", self.spark.table("events").columns)
        for selection in [*selections, self.spark.read.json(root).select("id")]:
            self.assertRaisesRegex(errors.PySparkException, "'rare'", selection.collect)

    def test_a_json_key_outside_the_sample_is_not_taken_for_absent(self):
        for index in range(40):
            self.write_file(f"t/{index:02}.json", '{"id": 1, "ip": 2%s}\n' % (', "rare": 50' if index == 1 else ""))

        def read_files(**options):
            return self.spark.read.options(sample_files=16, **options).json(str(self.directory / "t"))

        def sum_united(frame, name="rare"):
            other = self.spark.sql(f"SELECT 2 AS id, 7 AS {name}")
            return frame.unionByName(other, allowMissingColumns=True).agg(F.sum(name))

        read_files().createTempView("events")
        self.spark.sql("SELECT 1 AS id, 7 AS rare").createTempView("refunds")
        for dependent in [
            sum_united(read_files()),
            sum_united(read_files(mode="PERMISSIVE")),
            sum_united(read_files(mode="DROPMALFORMED")),
            sum_united(read_files().drop("ip").unionByName(self.spark.range(1))),
            sum_united(read_files().withColumnRenamed("rare", "refund"), "refund"),
            read_files().to(StructType.fromDDL("id long, RARE long")).agg(F.sum("rare")),
            read_files().unpivot("id", None, "name", "value").groupBy("name").count(),
            self.spark.sql("SELECT count(*) FROM events NATURAL JOIN refunds"),
            self.spark.sql("SELECT id FROM refunds WHERE EXISTS (SELECT 1 FROM events WHERE id < rare)"),
        ]:
            self.assertRaisesRegex(errors.PySparkException, "CORRUPT_INPUT.*'rare'", dependent.collect)
        independent = [sum_united(read_files(), "other"), sum_united(read_files().select("id")), sum_united(read_files(check_columns=False))]
        self.assertEqual([read_rows(frame) for frame in independent], [[(7,)]] * 3)

    def test_a_recursive_lookup_reads_a_file_of_two_paths_once(self):
        self.write_file("t/a/1.csv", "1\n")
        paths = [str(self.directory / "t"), str(self.directory / "t/a")]
        self.assertEqual(read_rows(self.spark.read.csv(paths, recursiveFileLookup=True)), [("1",)])

    def test_an_object_that_is_empty_in_the_sample_is_not_dropped(self):
        for index in range(40):
            self.write_file(f"t/{index:02}.json", '{"a": 1, "tags": {%s}}\n' % ('"k": 2' if index == 1 else ""))
        frame = self.spark.read.option("sample_files", 16).json(str(self.directory / "t"))
        self.assertEqual(frame.columns, ["a"])
        self.assertRaisesRegex(errors.PySparkException, "only empty objects", frame.collect)

    def test_a_malformed_json_line_outside_the_sample_is_no_row_of_nulls(self):
        for index in range(40):
            self.write_file(f"t/{index:02}.json", '{"a": 1}\n' + ('{"a":\n' if index == 1 else ""))
        reader = self.spark.read.format("json").option("path", str(self.directory / "t")).option("mode", "PERMISSIVE")
        self.assertEqual(reader.load().columns, ["_corrupt_record", "a"])
        self.assertRaisesRegex(errors.PySparkException, "malformed", reader.option("sample_files", 16).load().collect)

    def test_a_csv_value_outside_the_sample_must_have_the_inferred_type(self):
        for value in ["NULL", " 7"]:
            for index in range(40):
                self.write_file(f"t/{index:02}.csv", "1,10000\n" if index != 1 else f"1,{value}\n")
            frame = self.spark.read.option("sample_files", 16).csv(str(self.directory / "t"), inferSchema=True)
            self.assertRaisesRegex(errors.PySparkException, "not a valid BIGINT", frame.collect)

    def test_takes_the_options_that_errors_name(self):
        self.write_file("t/a.json", '{"id": 1}\n')
        self.write_file("t/b.json.gz", "")
        reader = self.spark.read.format("json").option("path", str(self.directory / "t"))
        self.assertRaisesRegex(errors.PySparkException, "skip_empty_files", reader.load().collect)
        self.assertEqual(read_rows(reader.option("skip_empty_files", True).load()), [(1,)])
        self.assert_refused("option", self.spark.read.json(f"{self.directory}/t?skip_empty_files=true").collect)

    def test_tolerates_malformed_rows_only_on_request(self):
        path = self.write_file("a.csv", "1,a\nx,b\n")
        self.assertRaisesRegex(errors.PySparkException, "CORRUPT_INPUT", self.spark.read.csv(path, "n int, s string").collect)
        self.assertEqual(read_rows(self.spark.read.csv(path, "n int, s string", mode="DROPMALFORMED")), [(1, "a")])
        kept = self.spark.read.csv(path, "n int, s string, bad string", mode="PERMISSIVE", columnNameOfCorruptRecord="bad")
        self.assertEqual(read_rows(kept), [(1, "a", None), (None, "b", "x,b")])

    def test_keeps_the_rows_below_a_header_of_another_width(self):
        self.write_file("users/new.csv", "id,name,city\n2,b,Oslo\n3,c,Rome\n4,d,Bern\n")
        path = os.path.dirname(self.write_file("users/old.csv", "id,name\n9\n1,a\n5,e,Riga\n"))
        expected = [("1", "a"), ("2", "b"), ("3", "c"), ("4", "d"), ("5", "e")]
        for schema in None, "id string, name string, city string":
            users = self.spark.read.csv(path, schema, header=True, mode="DROPMALFORMED")
            self.assertEqual(read_rows(users.select("id", "name")), expected)
            joined = users.select("id", "name").join(users.select("id", "city"), "id")
            self.assertEqual([row[:2] for row in read_rows(joined)], expected)
            self.assertEqual(sorted(row.id for row in users.collect()), ["2", "3", "4", "5"])
        self.write_file("days/day=1/part.csv", "id,name,day\n1,a,1\n")
        days = self.spark.read.csv(os.path.join(os.path.dirname(path), "days"), "id int, name string, day int", header=True, mode="DROPMALFORMED")
        self.assertEqual(read_rows(days.select("id")), [(1,)])

    def test_shared_scan_keeps_the_rows_that_each_reader_would(self):
        self.write_file("users/new.csv", "id,name,city\n2,b,Oslo\n3,c,Rome\n")
        path = os.path.dirname(self.write_file("users/old.csv", "id,name\n1,a\n4\n"))
        keys = self.spark.range(5).selectExpr("string(id) AS id")
        for schema in None, "id string, name string, city string":
            users = self.spark.read.csv(path, schema, header=True, mode="DROPMALFORMED")
            grouped = users.groupBy("id").agg(F.max("name").alias("name"), F.max("city").alias("city"))
            for shared in users.join(keys, "id"), grouped, users.where(F.rand(3) < 2), users.where("rand() < 2"):
                joined = shared.select("id", "name").join(shared.select("id", "city"), "id")
                self.assertEqual(sorted(row.id for row in joined.collect()), ["1", "2", "3"])
                self.assertEqual(sorted(row.id for row in shared.union(shared).collect()), ["2", "2", "3", "3"])

    def test_refuses_a_generated_name_that_the_header_has(self):
        for index, header in enumerate([",_c0,_c1", "q,q,Q1"]):
            path = self.write_file(f"{index}.csv", header + "\n0,alice,31\n")
            self.assertRaisesRegex(errors.PySparkException, "Declare a schema", self.spark.read.csv(path, header=True).collect)
            self.assertEqual(read_rows(self.spark.read.csv(path, "a int, b string, c int", header=True)), [(0, "alice", 31)])

    def test_refuses_what_it_would_otherwise_ignore(self):
        path = self.write_file("a.csv", "1\n")
        self.assert_refused("comment", self.spark.read.csv(path, comment="#").collect)
        self.assert_refused("inferSchema", self.spark.read.csv(path, mode="DROPMALFORMED", inferSchema=True).collect)
        self.assert_refused("format orc", self.spark.read.orc(path).collect)
        self.assert_refused("mergeSchema", lambda: self.spark.range(1).write.option("mergeSchema", True).saveAsTable("t"))
        self.assert_refused("no data file", self.spark.read.parquet(path + "x").collect)


class WriterTest(SessionTest):
    def create_rows(self, *rows):
        return self.spark.createDataFrame(rows, "id int, part string")

    def assert_table(self, *rows):
        self.assertEqual(read_rows(self.spark.table("t")), list(rows))

    def test_applies_the_save_modes(self):
        self.create_rows((1, "a")).write.partitionBy("part").saveAsTable("t")
        self.assert_refused("exists", lambda: self.create_rows((2, "a")).write.saveAsTable("t"))
        self.create_rows((2, "a")).write.mode("ignore").saveAsTable("t")
        self.create_rows((3, "b")).select("part", "id").write.mode("append").saveAsTable("t")
        self.create_rows((4, "b")).toDF("x", "y").write.insertInto("t")
        self.assert_table((1, "a"), (3, "b"), (4, "b"))
        self.create_rows((5, "b")).write.option("partitionOverwriteMode", "dynamic").insertInto("t", overwrite=True)
        self.assert_table((1, "a"), (5, "b"))
        self.spark.table("t").select("id").write.mode("overwrite").saveAsTable("t")
        self.assert_table((1,), (5,))

    def test_the_dynamic_mode_of_a_session_affects_only_insert_into_a_partitioned_table(self):
        self.spark.conf.set("spark.sql.sources.partitionOverwriteMode", "dynamic")
        self.create_rows((1, "a"), (2, "b")).write.partitionBy("part").saveAsTable("t")
        self.create_rows((3, "b")).write.option("overwrite-mode", "static").insertInto("t", overwrite=True)
        static_writer = self.create_rows((9, "b")).write.option("partitionOverwriteMode", "STATIC")
        self.assert_refused("partitionOverwriteMode=static", lambda: static_writer.insertInto("t", overwrite=True))
        self.assert_table((1, "a"), (3, "b"))
        self.create_rows((4, "b")).write.format("iceberg").mode("overwrite").save("t")
        self.assert_table((4, "b"))
        self.create_rows((5, "b")).writeTo("unpartitioned").create()
        self.create_rows().write.insertInto("unpartitioned", overwrite=True)
        self.assertEqual(self.spark.table("unpartitioned").count(), 0)
        for _ in range(2):
            static_writer.insertInto("unpartitioned", overwrite=True)
        self.assertEqual(read_rows(self.spark.table("unpartitioned")), [(9, "b")])
        self.create_rows((1, "a")).writeTo("buckets").partitionedBy(F.partitioning.bucket(2, "id")).create()
        self.assert_refused("partitionOverwriteMode=static", lambda: static_writer.insertInto("buckets", overwrite=True))

    def test_a_missing_table_is_an_error(self):
        rows = self.create_rows((1, "a"))
        writer = rows.writeTo("t")
        for action in [writer.append, writer.replace, writer.overwritePartitions, lambda: writer.overwrite(F.lit(True)),
                       lambda: writer.overwrite(F.col("id") > 0), lambda: rows.write.insertInto("t"),
                       lambda: self.spark.sql("INSERT INTO t SELECT 1"), lambda: self.spark.sql("INSERT OVERWRITE t SELECT 1")]:
            self.assert_refused("TABLE_OR_VIEW_NOT_FOUND", action)

    def test_overwrites_parts_of_a_table(self):
        self.create_rows((1, "a"), (2, "b")).writeTo("t").partitionedBy("part", F.partitioning.bucket(1, "id")).tableProperty("k", "v").create()
        self.create_rows((3, "b")).writeTo("t").overwritePartitions()
        self.create_rows((4, "c")).writeTo("t").append()
        self.create_rows((5, "a")).writeTo("t").overwrite(F.col("part") == "a")
        self.assert_table((3, "b"), (4, "c"), (5, "a"))
        self.spark.table("t").where("id > 3").withColumn("id", F.col("id") * 2).writeTo("t").overwrite(F.col("id") > 3)
        self.assert_table((10, "a"), (3, "b"), (8, "c"))
        self.assert_refused(r"lacks the columns \[part]", self.spark.range(1).writeTo("t").append)
        first = self.spark.table("t.snapshots").orderBy("committed_at").first().snapshot_id
        self.assertEqual(self.spark.read.option("snapshot-id", first).table("t").count(), 2)

    def test_writes_directories(self):
        rows = self.create_rows((1, 'a,"b"'), (2, None))
        for name, options in [("parquet", {}), ("json", {}), ("csv", {"header": True, "sep": ";"})]:
            path = str(self.directory / name)
            self.create_rows((0, "old")).write.format(name).options(**options).save(path)
            self.assertRaisesRegex(errors.PySparkException, "exist", rows.write.format(name).save, path)
            rows.write.format(name).options(**options).mode("overwrite").save(path)
            rows.limit(0).write.format(name).mode("ignore").save(path)
            self.assertEqual(read_rows(self.spark.read.format(name).options(**options).schema(rows.schema).load(path)), read_rows(rows))
        self.assertRaisesRegex(errors.PySparkException, "atomic", rows.write.mode("append").parquet, path)

    def test_writes_partition_directories(self):
        path = str(self.directory / "partitioned")

        def write_rows(mode, *rows, **options):
            self.spark.createDataFrame(rows, "v INT, day STRING").write.partitionBy("day").options(**options).mode(mode).parquet(path)
            return sorted(map(tuple, self.spark.read.parquet(path).collect()))

        self.assertEqual(write_rows("error", (1, "a"), (2, "b:c")), [(1, "a"), (2, "b:c")])
        self.assertEqual(sorted(child.name for child in (self.directory / "partitioned").iterdir()), ["_SUCCESS", "day=a", "day=b%3Ac"])
        self.assertEqual(write_rows("append", (3, "a"), atomic=False), [(1, "a"), (2, "b:c"), (3, "a")])
        self.assertEqual(write_rows("overwrite", (4, "a"), atomic=False, partitionOverwriteMode="dynamic"), [(2, "b:c"), (4, "a")])
        self.spark.conf.set("spark.sql.sources.partitionOverwriteMode", "dynamic")
        self.assertEqual(write_rows("overwrite", (5, "a"), atomic=False), [(2, "b:c"), (5, "a")])
        self.assertEqual(write_rows("overwrite", (6, "a"), partitionOverwriteMode="static"), [(6, "a")])

    def test_merges_rows(self):
        self.create_rows((1, "a"), (2, "b"), (3, "c")).write.saveAsTable("t")
        source = self.create_rows((1, "x"), (2, "gone"), (4, "d")).alias("s")
        (source.mergeInto("t", F.col("t.id") == source.id)
         .whenMatched(F.col("s.part") == "gone").delete()
         .whenMatched().update({"part": F.concat("t.part", "s.part")})
         .whenNotMatched().insertAll()
         .whenNotMatchedBySource().update({"part": F.lit(None)})
         .merge())
        self.assert_table((1, "ax"), (3, None), (4, "d"))

    def test_names_nested_values_as_spark(self):
        frame = self.spark.sql("SELECT map('k', 1) m, array(named_struct('f', 1)) a, named_struct('f', 1, 'm', map('k', 1)) s, 1 i")
        struct = F.struct(frame.m["k"], frame.a.f, frame.s.f, "s.m.k", "i")
        self.assertEqual(frame.select(struct).schema[0].dataType.names, ["col1", "col2", "f", "col4", "i"])
        self.assertEqual(frame.selectExpr("struct(m['k'], a.f)").schema[0].dataType.names, ["k", "f"])
        casts = [column.cast("string") for column in (frame.i, frame.i.cast("long"), F.col("s.f"), F.col("m.k"))]
        self.assertEqual(frame.select(frame.s.m["k"], *casts).columns,
                         ["s.m[k]", "i", "CAST(CAST(i AS BIGINT) AS STRING)", "CAST(s.f AS STRING)", "CAST(m[k] AS STRING)"])

    def test_decimal_parameter_has_the_precision_of_its_digits(self):
        rate = decimal.Decimal("1.07")
        self.assertEqual(read_rows(self.spark.sql("SELECT typeof(:a), typeof(:b)", args={"a": rate, "b": F.array(F.lit(rate))})),
                         [("decimal(3,2)", "array<decimal(3,2)>")])
        self.assertEqual(read_rows(self.spark.sql("SELECT 1.2345678912::DECIMAL(38, 10) * ?", args=[rate])), [(decimal.Decimal("1.32098764"),)])

    def test_observes_a_write(self):
        observation = Observation()
        self.create_rows((1, "a"), (2, None)).observe(observation, F.count("part").alias("n"), F.max("id")).write.saveAsTable("t")
        self.assertEqual(observation.get, {"n": 1, "max(id)": 2})


if __name__ == "__main__":
    # The finalizers of PySpark can deadlock with several sessions.
    gc.disable()
    unittest.main()
