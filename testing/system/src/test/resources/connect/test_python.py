"""Python functions. ResultTest also passes on Spark's own Connect server."""

import array
import collections
import concurrent.futures
import contextlib
import datetime
import gc
import itertools
import json
import os
import pathlib
import random
import re
import signal
import sys
import tempfile
import time
import unittest
import uuid
import zipfile
from decimal import Decimal
from typing import Iterator, Tuple

import pandas as pd
import pyarrow as pa
from pyspark import errors
from pyspark.sql import Row, SparkSession, Window
from pyspark.sql import functions as F
from test_cache import get_status, read_rows, wait_until

ALL_TYPES = (
    "a boolean, b tinyint, c smallint, d int, e bigint, f float, g double, h decimal(9,2), i decimal(30,5), j date, k timestamp,"
    " l timestamp_ntz, m interval day to second, n string, o binary, p array<int>, q map<string,double>,"
    " r struct<x:string,y:array<timestamp>>"
)
TIME = datetime.datetime(2024, 2, 29, 1, 2, 3, 456789)
ALL_VALUES = (
    *(True, -1, -300, 70000, 1 << 40, 1.5, -2.25, Decimal("-12.34"), Decimal("-1234567890123456789012.5"), TIME.date(), TIME, TIME),
    *(datetime.timedelta(days=1, microseconds=5), "é\0x", b"\xff\x00", [1, 2], {"k": 1.0}, Row(x="s", y=[TIME])),
)


def is_running(pid):
    with contextlib.suppress(OSError):
        return pathlib.Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()[0] != "Z"
    return False


def get_worker_pid():
    return wait_until(lambda: [worker["pid"] for worker in get_status()["workers"] if is_running(worker["pid"])])[0]


class SessionTest(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.spark = SparkSession.builder.remote(os.environ["SPARK_REMOTE"]).create()
        cls.addClassCleanup(cls.spark.stop)

    def setUp(self):
        self.directory = pathlib.Path(self.enterContext(tempfile.TemporaryDirectory()))

    def set_property(self, name, value):
        self.spark.conf.set(name, value)
        self.addCleanup(self.spark.conf.unset, name)

    def assert_rows(self, frame, expected):
        self.assertEqual(read_rows(frame), sorted(expected, key=repr))


class ResultTest(SessionTest):
    def create_groups(self):
        return self.spark.range(0, 20000, 1, 3).select("id", F.expr("nullif(id % 3, 0) AS key"), F.expr("double(id) AS v"))

    def test_every_type_survives_each_kind_of_function(self):
        self.set_property("spark.sql.session.timeZone", "Asia/Kolkata")
        frame = self.spark.createDataFrame([ALL_VALUES, [None] * len(ALL_VALUES)], ALL_TYPES)
        expected = read_rows(frame)
        for create in [F.udf, lambda *a: F.udf(*a, useArrow=True), F.pandas_udf, F.arrow_udf]:
            # A data frame cannot hold a null struct.
            count = len(ALL_VALUES) - (create is F.pandas_udf)
            columns = [create(lambda x: x, field.dataType)(field.name) for field in frame.schema[:count]]
            self.assert_rows(frame.select(columns), [row[:count] for row in expected])
        for mapped in [
            frame.mapInPandas(lambda batches: batches, ALL_TYPES),
            frame.mapInArrow(lambda batches: batches, ALL_TYPES),
            frame.groupBy("a").applyInPandas(lambda group: group, ALL_TYPES),
        ]:
            self.assertEqual(mapped.dtypes, frame.dtypes)
            self.assert_rows(mapped, expected)

    def test_functions_receive_the_objects_of_spark(self):
        self.set_property("spark.sql.session.timeZone", "Asia/Kolkata")
        frame = self.spark.createDataFrame([ALL_VALUES], ALL_TYPES)
        self.assertEqual(frame.select(F.udf(lambda *row: repr(row))(*frame.columns)).first()[0], repr(tuple(frame.first())))
        describe = F.pandas_udf(lambda *columns: pd.Series([" ".join(str(column.dtype) for column in columns) + f" {columns[10][0]}"]), "string")
        self.assertEqual(
            frame.select(describe(*frame.columns[:-1])).first()[0],
            "bool int8 int16 int32 int64 float32 float64 object object object datetime64[ns] datetime64[ns] timedelta64[ns]"
            " object object object object 2024-02-29 06:32:03.456789",
        )

    def test_a_plain_result_is_coerced(self):
        cases = [
            *[(1.5, "int", None), ("1", "int", None), (True, "int", None), (300, "tinyint", 44), (1 << 32, "int", 0), (1 << 63, "long", None)],
            *[(1, "double", None), (1, "boolean", None), (1.5, "decimal(5,2)", None), (Decimal("1.005"), "decimal(5,2)", Decimal("1.01"))],
            *[(1, "string", "1"), (True, "string", "true"), (1e10, "string", "1.0E10"), ([1, None, "a"], "string", "[1, null, a]")],
            *[({"a": 0.5}, "string", "{a=0.5}"), ("é", "binary", "é".encode()), ((1, "x"), "array<int>", [1, None]), ("ab", "array<string>", None)],
            (array.array("d", [1.5, 2.5]), "array<double>", [1.5, 2.5]),
            *[({"b": 2}, "a int, b string", Row(a=None, b="2")), ([1, 2], "a int, b long", Row(a=1, b=2)), (TIME, "date", TIME.date())],
            *[({1: 2}, "map<string,int>", {"1": 2}), ([None, [{"a": 1}], []], "array<array<struct<a:int>>>", [None, [Row(a=1)], []]), (float("inf"), "float", float("inf"))],
        ]
        columns = [F.udf(lambda value=value: value, type_text)() for value, type_text, _ in cases]
        self.assertEqual(list(zip(cases, self.spark.range(1).select(columns).first())), [(case, case[2]) for case in cases])

    def test_an_arrow_or_pandas_result_is_cast(self):
        rows = self.spark.range(1)
        columns = [F.udf(lambda _, value=value: value, text, useArrow=True)("id") for value, text in [("12", "int"), (1, "double"), (True, "string")]]
        columns += [F.pandas_udf(lambda x: x * float("nan"), "int")("id"), F.pandas_udf(lambda x: x + 2.0, "long")("id")]
        self.assert_rows(rows.select(columns), [(12, 1.0, "true", None, 2)])
        for function in [lambda x: x + 0.5, lambda x: x + (1 << 40), lambda x: x[1:], lambda x: 1]:
            self.assertRaises(errors.PythonException, rows.select(F.pandas_udf(function, "int")("id")).collect)

    def test_names_keywords_and_sql(self):
        def subtract(a, b=0):
            return a - b

        function = self.spark.udf.register("Minus_Of", subtract, "long")
        rows = self.spark.range(4)
        selected = rows.select(F.udf(subtract, "long")(b="id", a=F.lit(10)), function("id"))
        self.assertEqual(selected.columns, ["subtract(b => id, a => 10)", "Minus_Of(id)"])
        self.assertEqual(self.spark.sql("SELECT minus_of(1)").columns, ["Minus_Of(1)"])
        self.assert_rows(selected, [(10 - i, i) for i in range(4)])
        selected.toDF("x", "y").createOrReplaceTempView("differences")
        query = "SELECT minus_of(y % 2, 1), sum(x) FROM differences WHERE minus_of(x, 0) > 7 GROUP BY minus_of(y % 2, 1)"
        self.assert_rows(self.spark.sql(query), [(-1, 18), (0, 9)])
        for text in ["SELECT DISTINCT {0} FROM range(4) ORDER BY {0} DESC", "SELECT {0} FROM range(4) GROUP BY 1 ORDER BY {0} DESC"]:
            self.assertEqual(self.spark.sql(text.format("minus_of(id % 2)")).collect(), [(1,), (0,)])
        self.assert_rows(rows.groupBy(function(F.col("id") % 2)).count(), [(0, 2), (1, 2)])
        self.assert_rows(rows.orderBy(function(F.lit(0), "id")).limit(1), [(3,)])
        self.assert_rows(rows.select(F.explode(F.udf(lambda n: list(range(n)), "array<int>")("id"))).distinct(), [(0,), (1,), (2,)])

    def test_foreach(self):
        log = self.directory / "rows"

        def record_rows(rows):
            with open(log, "a") as file:
                file.write("".join(f"{row.id} " for row in rows))

        self.spark.range(3).foreach(lambda row: record_rows([row]))
        self.spark.range(3, 5).foreachPartition(record_rows)
        self.assertEqual(sorted(log.read_text().split()), list("01234"))

    def test_uploaded_modules(self):
        def add_values(_):
            import single_module
            from zipped_package import values

            return single_module.VALUE + values.VALUE

        (self.directory / "single_module.py").write_text("VALUE = 'a'")
        with zipfile.ZipFile(self.directory / "package.zip", "w") as archive:
            archive.writestr("zipped_package/__init__.py", "")
            archive.writestr("zipped_package/values.py", "VALUE = 'b'")
        self.spark.addArtifacts(*map(str, self.directory.iterdir()), pyfile=True)
        self.assert_rows(self.spark.range(1).select(F.udf(lambda _: __import__("zipped_package").__name__)("id")), [("zipped_package",)])
        self.assert_rows(self.spark.range(1).select(F.udf(add_values)("id")), [("ab",)])

    def test_iterators(self):
        @F.pandas_udf("long")
        def add_columns(batches: Iterator[Tuple[pd.Series, pd.Series]]) -> Iterator[pd.Series]:
            for left, right in batches:
                total = left + right
                yield from [total[:1], total[1:]]

        @F.pandas_udf("long")
        def read_ahead(batches: Iterator[pd.Series]) -> Iterator[pd.Series]:
            yield pd.concat(list(batches)) * 2

        rows = self.spark.range(0, 30000, 1, 2).select("id", add_columns("id", "id").alias("a"), read_ahead("id").alias("b"))
        self.assert_rows(rows.select(F.count_if((rows.a == rows.id * 2) & (rows.a == rows.b))), [(30000,)])

    def test_maps_see_whole_partitions(self):
        def count_rows(batches):
            yield pd.DataFrame([[sum(len(batch) for batch in batches)]])

        def repeat_rows(batches):
            for batch in batches:
                yield from [batch, batch.slice(0, 0), batch.slice(1)]

        rows = self.create_groups()
        self.assert_rows(rows.repartition(1).mapInPandas(count_rows, "n long"), [(20000,)])
        mapped = rows.mapInArrow(repeat_rows, rows.schema).mapInPandas(lambda batches: (b[b.id < 9] for b in batches), "key long, id long")
        self.assert_rows(mapped.where("id > 6"), [(1, 7), (1, 7), (2, 8), (2, 8)])
        add_index = lambda batches: (pa.RecordBatch.from_pandas(batch.to_pandas().query("id in (1, 2, 4)")) for batch in batches)
        self.assert_rows(rows.select("id").mapInArrow(add_index, "id long"), [(1,), (2,), (4,)])
        self.assertEqual(len(rows.mapInArrow(repeat_rows, rows.schema).limit(3).collect()), 3)
        self.assertAlmostEqual(rows.mapInPandas(lambda batches: batches, rows.schema).sample(0.5).count(), 10000, delta=600)
        self.set_property("spark.sql.execution.arrow.maxRecordsPerBatch", 100)
        sizes = rows.mapInPandas(lambda batches: (pd.DataFrame({"n": [len(batch)]}) for batch in batches), "n long")
        self.assert_rows(sizes.select(F.max("n"), F.sum("n")), [(100, 20000)])

    def test_groups(self):
        def sum_frame(key, group):
            group["v"] += 1
            return pd.DataFrame({"total": [group.v.sum() - len(group)], "key": [key[0]]})

        def sum_table(key, group):
            return pa.table({"total": [sum(group["v"].to_pylist())], "key": pa.array([key[0].as_py()], pa.int64())})

        def sum_batches(key: Tuple, batches: Iterator[pd.DataFrame]) -> Iterator[pd.DataFrame]:
            yield pd.DataFrame([[key[0], sum(batch.v.sum() for batch in batches)]])

        rows = self.create_groups()
        expected = read_rows(rows.groupBy("key").sum("v"))
        schema = "key long, total double"
        self.assert_rows(rows.groupBy("key").applyInPandas(sum_frame, schema), expected)
        self.assert_rows(rows.groupBy(rows.key + 0).applyInArrow(sum_table, schema), expected)
        self.assert_rows(rows.groupBy("key").applyInPandas(sum_batches, schema), expected)
        self.assert_rows(rows.groupBy().applyInPandas(lambda group: pd.DataFrame([group.shape]), "a long, b long"), [(20000, 3)])
        small = rows.where("id < 600").groupBy(F.expr("id div 2")).applyInPandas(lambda group: group[group.id == group.id.max()], rows.schema)
        self.assert_rows(small, read_rows(rows.where("id < 600 AND id % 2 = 1")))
        self.assertRaises(errors.PythonException, rows.groupBy("key").applyInPandas(lambda group: group, "id long").collect)

    def test_cogroups(self):
        left = self.spark.createDataFrame([(1, "a"), (1, "b"), (None, "c")], "k long, x string").groupBy("k")
        right = self.spark.createDataFrame([(1, 0.5), (2, None)], "k long, y double").groupBy("k")
        describe = lambda key, a, b: pd.DataFrame([[key[0], "".join(sorted(a.x)), len(b.y)]])
        self.assert_rows(left.cogroup(right).applyInPandas(describe, "k long, x string, n long"), [(1, "ab", 1), (2, "", 1), (None, "c", 0)])
        self.assert_rows(left.cogroup(right).applyInArrow(lambda a, b: b, "k long, y double"), [(1, 0.5), (2, None)])

    def test_cogroups_convert_only_integer_keys(self):
        def count_rows(left_type, right_type):
            left, right = (self.spark.range(2).select(F.col("id").cast(name).alias("k")).groupBy("k") for name in (left_type, right_type))
            return left.cogroup(right).applyInPandas(lambda a, b: pd.DataFrame([[len(a), len(b)]]), "a long, b long")

        for types in [("int", "long"), ("decimal(5,2)", "decimal(9,2)")]:
            self.assert_rows(count_rows(*types), [(1, 1), (1, 1)])
        for types in [("string", "long"), ("long", "double"), ("decimal(5,2)", "decimal(9,4)")]:
            self.assertRaisesRegex(errors.AnalysisException, "cast both to one type", count_rows(*types).collect)

    def test_aggregates(self):
        @F.pandas_udf("double")
        def sum_products(a: pd.Series, b: pd.Series) -> float:
            return (a * b).sum()

        rows = self.create_groups().where("id < 5000")
        expected = F.sum(rows.id * rows.v)
        self.assert_rows(rows.groupBy("key").agg(sum_products("id", "v")), read_rows(rows.groupBy("key").agg(expected)))
        self.assert_rows(rows.select(sum_products("id", "v")), read_rows(rows.select(expected)))
        window = Window.partitionBy("key").orderBy("id").rowsBetween(-1, 0)
        rows = rows.where("id < 20")
        self.assert_rows(rows.select(sum_products("id", "v").over(window)), read_rows(rows.select(expected.over(window))))

    def test_output_and_exceptions(self):
        def print_text(value):
            print("text", flush=True)
            os.write(1, b"bytes\n")
            return value

        def divide_by(value):
            return 1 / value

        self.assert_rows(self.spark.range(2).select(F.udf(print_text)("id")), [("0",), ("1",)])
        with self.assertRaisesRegex(errors.PythonException, r"(?s)test_python.py.*in divide_by.*ZeroDivisionError: division by zero"):
            self.spark.range(2).select(F.udf(divide_by)("id")).collect()
        with self.assertRaisesRegex(errors.PythonException, "KeyError: 'x{5000}'"):
            self.spark.range(2).select(F.udf(lambda _: {}["x" * 5000])("id")).collect()
        with self.assertRaisesRegex(errors.PythonException, "StopIteration"):
            self.spark.range(2).select(F.udf(lambda _: next(iter([])))("id")).collect()


class EvaluationTest(SessionTest):
    def test_a_function_is_random_unless_declared(self):
        def double_value(value):
            return value * 2

        def list_classes(frame):
            return set(re.findall("RANDOM|ORDER_SENSITIVE", frame._explain_string()))

        rows = self.spark.range(5)
        create_frames = lambda: [rows.select(F.udf(double_value)("id")), rows.mapInPandas(double_value, "id long")]
        self.assertEqual([list_classes(frame) for frame in create_frames()], [{"RANDOM"}] * 2)
        self.set_property("spark.lineal.python.deterministic", "other, double_value")
        self.assertEqual([list_classes(frame) for frame in create_frames()], [set(), {"ORDER_SENSITIVE"}])
        self.assertEqual(list_classes(rows.select(F.udf(double_value).asNondeterministic()("id"))), {"RANDOM"})
        self.assertRaisesRegex(errors.IllegalArgumentException, "lambda", self.spark.conf.set, "spark.lineal.python.deterministic", "<lambda>")

    def test_a_function_runs_once_per_row(self):
        log = self.directory / "calls"

        def record_call(value):
            with open(log, "a") as file:
                file.write(f"{value}\n")
            return value

        def record_batches(batches):
            return (batch.map(record_call) for batch in batches)

        rows, others = self.spark.range(50), self.spark.range(200).toDF("other")
        for names in ["", "record_call,record_batches"]:
            self.set_property("spark.lineal.python.deterministic", names)
            call = F.udf(record_call, "long")("id")
            frames = [rows.select(F.nullif(call, F.lit(3))), rows.join(others, call == others.other), rows.groupBy(call).count()]
            for called in [rows.select(call.alias("id")), rows.mapInPandas(record_batches, "id long")]:
                frames += [
                    called.where("id > 5").selectExpr("id + id", "id * 2"),
                    called.union(called),
                    called.alias("a").join(called.alias("b"), "id"),
                    called.join(others, called.id == others.other).where("other > 10"),
                    called.orderBy(F.desc("id")),
                    called.cube("id").agg(F.count_distinct("id")),
                ]
            for index, frame in enumerate(frames):
                log.write_text("")
                frame.collect()
                self.assertEqual(sorted(map(int, log.read_text().split())), list(range(50)), (names, index))

    def test_a_shared_function_runs_only_for_the_readers_of_its_column(self):
        log = self.directory / "calls"

        def divide_total(count):
            with open(log, "a") as file:
                file.write(f"{count}\n")
            return 100 // count

        def negate_value(value):
            return divide_total(-value - 1)

        divide, negate = F.udf(divide_total, "long"), F.udf(negate_value, "long")
        shares = self.spark.range(4).withColumn("share", divide("id"))
        valid, invalid = shares.where("id > 0").select("share"), shares.where("id = 0").select("id")
        both = self.spark.range(4).withColumn("negated", negate("id")).withColumn("share", divide("id"))
        cases = [
            (valid.union(invalid), [100, 50, 33, 0], [1, 2, 3]),
            (invalid.union(valid).union(shares.where("id > 2").select("share")), [0, 100, 50, 33, 33], [1, 2, 3]),
            (valid.crossJoin(shares.groupBy().count()).selectExpr("share + count"), [104, 54, 37], [1, 2, 3]),
            (both.where("id = 2").selectExpr("share + negated").union(both.where("id < 3").select("negated")).union(both.select("id")),
             [16, -100, -50, -34, 0, 1, 2, 3], [-3, -2, -1, 2]),
        ]
        for names, (index, (frame, values, arguments)) in itertools.product(["", "divide_total,negate_value"], enumerate(cases)):
            self.set_property("spark.lineal.python.deterministic", names)
            log.write_text("")
            self.assert_rows(frame, [(value,) for value in values])
            self.assertEqual(sorted(map(int, log.read_text().split())), arguments, (names, index))

    def test_a_second_scan_repeats_no_call(self):
        log = self.directory / "calls"

        def record_call(value):
            with open(log, "a") as file:
                file.write(f"{value}\n")
            return value

        path = str(self.directory / "rows")
        self.spark.range(300).select("id", F.expr("repeat(string(id), 100) AS text")).write.parquet(path)
        rows = self.spark.read.parquet(path).distinct()
        others = self.spark.range(100).select(F.col("id").alias("key"), F.lit(1).alias("match"))
        self.set_property("spark.lineal.join.broadcast_threshold", 0)
        for names, mode in itertools.product(["", "record_call"], ["always", "exceptions"]):
            self.set_property("spark.lineal.python.deterministic", names)
            self.set_property("spark.lineal.scan.late_materialization", mode)
            call = F.udf(record_call, "long")("id")
            for key, call_count in [(call, 300), (F.when(rows.id < 50, call).otherwise(rows.id), 50)]:
                log.write_text("")
                joined = rows.withColumn("key", key).join(others, "key", "left").collect()
                self.assertEqual(sorted((row.id, row.key, row.match) for row in joined), [(i, i, 1 if i < 100 else None) for i in range(300)])
                self.assertEqual(sorted(log.read_text().split()), sorted(map(str, range(call_count))), (names, mode))

    def test_a_small_input_uses_all_slots(self):
        self.assertEqual(self.spark.range(20000).mapInArrow(lambda batches: [next(batches).slice(0, 1)], "id long").count(), 2)

    def test_the_results_of_a_page_may_exceed_the_heap(self):
        lengths = F.length(F.udf(lambda _: "x" * 150000)("id"))
        self.assert_rows(self.spark.range(0, 4000, 1, 1).select(F.sum(lengths)), [(4000 * 150000,)])

    def test_a_condition_guards_a_call(self):
        rows = self.spark.range(3)
        self.assert_rows(rows.select(F.when(rows.id > 0, F.udf(lambda x: 2 // x)("id"))), [(None,), ("2",), ("1",)])

    def test_an_iterator_is_set_up_once_for_many_pages(self):
        @F.pandas_udf("string")
        def tag_rows(batches: Iterator[pd.Series]) -> Iterator[pd.Series]:
            tag = str(uuid.uuid4())
            return (pd.Series([tag] * len(batch)) for batch in batches)

        self.assertEqual(self.spark.range(0, 50000, 1, 1).select(tag_rows("id")).distinct().count(), 1)

    def test_groups_keep_a_preceding_order(self):
        rows = self.spark.range(0, 10000, 1, 4).withColumn("key", F.col("id") % 2).orderBy(F.desc("id"))
        is_sorted = lambda group: pd.DataFrame([[group.id.is_monotonic_decreasing]])
        self.assert_rows(rows.groupBy("key").applyInPandas(is_sorted, "sorted boolean"), [(True,), (True,)])

    def test_content_under_a_null_is_dropped(self):
        def hide_values(batches):
            mask = pa.array([True, False, True])
            structs = pa.StructArray.from_arrays([pa.array([1, 2, 3]), pa.array(["a", "b", "c"]), pa.array([[1], [2], [3]])], "xyz", mask=mask)
            yield pa.record_batch([structs], ["s"])

        rows = self.spark.range(1).mapInArrow(hide_values, "s struct<x:long,y:string,z:array<long>>")
        self.assert_rows(rows.select("s.*").distinct(), [(None, None, None), (2, "b", [2])])

    def test_cached_rows_survive_a_change_of_the_closure(self):
        state = [0]
        rows = self.spark.range(5).select(F.udf(lambda _: f"{state} {random.random()}")("id")).cache()
        expected = read_rows(rows)
        state.append(1)
        self.assert_rows(rows, expected)

    def test_sql_cannot_name_code_outside_its_session(self):
        function = json.dumps(dict(
            name="f", eval_type=100, code_uri=f"file://{self.directory}/0/function.pickle", python_version="3.12",
            result_type=dict(kind="INT", children=[]), determinism="RANDOM", argument_names=[], properties={}))
        self.assertRaisesRegex(errors.AnalysisException, "does not belong", self.spark.sql, f"CREATE VIEW v AS SELECT `python:call`('{function}') AS x")

    def test_a_built_in_name_is_refused(self):
        for name in ["count", "Upper", "explode", "rank"]:
            self.assertRaisesRegex(errors.AnalysisException, "built-in", self.spark.udf.register, name, str)


class ProcessTest(SessionTest):
    """Needs a worker with one core, LINEAL_PYTHON_MEMORY=600m and AWS_SECRET_ACCESS_KEY."""

    def call_function(self, function):
        return self.spark.range(1).select(F.udf(function)()).first()[0]

    def start_hanging_job(self, pool):
        """Returns the job's result, and the ids of a process that holds the interpreter lock and of its child."""
        path = self.directory / str(uuid.uuid4())

        def hang_forever():
            import subprocess

            path.write_text(f"{os.getpid()} {subprocess.Popen(['sleep', '600']).pid}")
            re.match("(a*)*b", "a" * 100)

        result = pool.submit(self.call_function, hang_forever)
        return result, wait_until(lambda: path.exists() and path.read_text()).split()

    def test_a_process_is_reused_within_its_session(self):
        pid = self.call_function(lambda: os.getpid())
        rows = self.spark.range(100000).mapInPandas(lambda batches: (batch.assign(id=os.getpid()) for batch in batches), "id long")
        self.assertEqual([rows.first()[0], rows.first()[0]], [int(pid)] * 2)
        other = SparkSession.builder.remote(os.environ["SPARK_REMOTE"]).create()
        self.addCleanup(other.stop)
        self.assertNotEqual(other.range(1).select(F.udf(lambda: os.getpid())()).first()[0], pid)
        os.kill(int(pid), signal.SIGKILL)
        self.assertNotEqual(self.call_function(lambda: os.getpid()), pid)

    def test_a_process_has_no_secrets(self):
        self.assertIn("AWS_SECRET_ACCESS_KEY", pathlib.Path(f"/proc/{get_worker_pid()}/environ").read_text())
        self.assertNotRegex(self.call_function(lambda: " ".join(os.environ)), "LINEAL|AWS")

    def test_a_failure_of_the_process_spares_the_worker(self):
        worker_pid = get_worker_pid()
        for function, message in [
            (lambda: os.kill(os.getpid(), signal.SIGSEGV), "ended its process.*signal 11"),
            (lambda: os._exit(3), "ended its process.*exit status 3"),
            (lambda: sys.exit(4), "SystemExit: 4"),
            (lambda: input(), "EOFError"),
            (lambda: [os.sep * (1 << 20) for _ in range(1000)].append(time.sleep(600)), "exceeded 600 MiB"),
        ]:
            self.assertRaisesRegex(errors.PySparkException, message, self.call_function, function)
        self.assertEqual(self.call_function(lambda: "x"), "x")
        self.assertEqual(get_worker_pid(), worker_pid)

    def test_a_hanging_process_ends_with_its_job_or_worker(self):
        with concurrent.futures.ThreadPoolExecutor(1) as pool:
            result, pids = self.start_hanging_job(pool)
            self.spark.interruptAll()
            self.assertRaisesRegex(errors.PySparkException, "OPERATION_CANCELED", result.result)
            wait_until(lambda: not any(map(is_running, pids)))

            # The next job reuses this process, so the timeout excludes its start.
            idle_pid = self.call_function(lambda: os.getpid())
            self.set_property("spark.lineal.progress.timeout_seconds", 5)
            result, pids = self.start_hanging_job(pool)
            self.assertEqual(pids[0], idle_pid)
            self.assertRaisesRegex(errors.PySparkException, "NO_PROGRESS", result.result)
            wait_until(lambda: not any(map(is_running, pids)))
            self.spark.conf.unset("spark.lineal.progress.timeout_seconds")

            result, pids = self.start_hanging_job(pool)
            os.kill(get_worker_pid(), signal.SIGKILL)
            wait_until(lambda: not any(map(is_running, pids)))
            self.spark.interruptAll()
            self.assertRaises(errors.PySparkException, result.result)

    def test_another_version_or_a_missing_package_is_named(self):
        column = F.udf(lambda: 1)()
        column._expr._function._python_ver = "3.9"
        self.assertRaisesRegex(errors.PythonException, r"client has Python 3\.9.*PYSPARK_PYTHON", self.spark.range(1).select(column).collect)
        (self.directory / "client_only.py").write_text("def get_value(): return 1")
        sys.path.append(str(self.directory))
        import client_only

        self.assertRaisesRegex(errors.PythonException, "No module named 'client_only'.*Install", self.call_function, client_only.get_value)


class MissingInterpreterTest(SessionTest):
    def test_the_error_names_the_variable(self):
        with self.assertRaisesRegex(errors.PySparkException, "cannot start the Python interpreter '/missing/python'.*PYSPARK_PYTHON"):
            self.spark.range(1).select(F.udf(lambda: 1)()).collect()


class FaultTest(SessionTest):
    """Needs two coordinators and two workers."""

    def run_with_fault(self, random_rows, inject_fault):
        """Joins two consumers of the random `salt`. The fault comes when the first has finished and the second is blocked."""
        blocked, released = self.directory / f"blocked-{uuid.uuid4()}", self.directory / f"released-{uuid.uuid4()}"

        def block_once(salts):
            blocked.touch()
            while not released.exists():
                time.sleep(0.01)
            return salts

        first = random_rows.groupBy("salt").agg(F.count("*").alias("first_count"), F.sum("id").alias("first_sum"))
        second = random_rows.repartition(8, "id").join(first.select(F.max("salt").alias("top")), F.col("salt") <= F.col("top"))
        second = second.groupBy(F.pandas_udf(block_once, "long")("salt").alias("salt")).agg(F.count("*").alias("count"), F.sum("id").alias("sum"))
        name = "t" + uuid.uuid4().hex
        status = wait_until(lambda: (status := get_status()) and len(status["workers"]) == 2 and len(status["coordinators"]) == 2 and status)
        with concurrent.futures.ThreadPoolExecutor(1) as pool:
            result = pool.submit(first.join(second, "salt", "full").writeTo(name).create)
            try:
                wait_until(lambda: blocked.exists() or result.done())
                inject_fault(status)
            finally:
                released.touch()
            result.result()
        rows = self.spark.table(name).collect()
        self.assertEqual([(row.first_count, row.first_sum) for row in rows], [(row["count"], row.sum) for row in rows])
        self.assertEqual((sum(row["count"] for row in rows), sum(row.sum for row in rows)), (20000, sum(range(20000))))

    def test_two_consumers_agree_through_kills(self):
        draws = self.directory / "draws"

        def draw_salt(value):
            if value % 100 == 0:
                with open(draws, "a") as file:
                    file.write(f"{value} {pathlib.Path(f'/proc/{os.getppid()}/stat').read_text().rsplit(')', 1)[1].split()[1]}\n")
            return random.SystemRandom().randrange(500)

        def read_draws():
            return [tuple(map(int, line.split())) for line in draws.read_text().splitlines()]

        def kill_worker(_):
            os.kill(read_draws()[0][1], signal.SIGKILL)

        def kill_leader(status):
            os.kill(next(entry["pid"] for entry in status["coordinators"] if entry["role"] == "leader"), signal.SIGKILL)

        def map_salts(batches):
            return (batch.assign(salt=batch.id.map(draw_salt)) for batch in batches)

        self.set_property("spark.lineal.checkpoint", "never")
        rows = self.spark.range(0, 20000, 1, 8)
        salted = rows.withColumn("salt", F.udf(draw_salt, "long")("id"))
        self.spark.udf.register("draw_salt", draw_salt, "long")
        registered = rows.selectExpr("id", "draw_salt(id) AS salt")
        mapped = rows.mapInPandas(map_salts, salted.schema)
        for random_rows, inject_fault in [(salted, kill_leader), (salted, kill_worker), (registered, kill_worker), (mapped, kill_worker)]:
            draws.write_text("")
            self.run_with_fault(random_rows, inject_fault)
            if inject_fault is kill_worker:
                # The rollback repeats the surviving worker's tasks too.
                self.assertGreaterEqual(min(collections.Counter(value for value, _ in read_draws()).values()), 2)


if __name__ == "__main__":
    # The finalizers of PySpark can deadlock with several sessions.
    gc.disable()
    unittest.main()
