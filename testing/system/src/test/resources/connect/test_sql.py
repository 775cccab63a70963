"""spark.sql, spark.conf and spark.catalog."""

import datetime
import decimal
import gc
import os
import re
import tempfile
import unittest

import pyarrow
import pyarrow.compute
import pyarrow.parquet
from pyspark import errors
from pyspark.errors.exceptions.connect import SparkConnectGrpcException
from pyspark.sql import Row, SparkSession
from pyspark.sql.connect.client import SparkConnectClient


class SqlTest(unittest.TestCase):
    def setUp(self):
        self.spark = SparkSession.builder.appName("test").create()
        self.addCleanup(self.spark.stop)

    def read_rows(self, sql):
        return [tuple(row) for row in self.spark.sql(sql).collect()]

    def test_returns_every_type(self):
        cases = [
            ("true", "boolean", True),
            ("-1Y", "tinyint", -1),
            ("-300S", "smallint", -300),
            ("-70000", "int", -70000),
            ("-5000000000", "bigint", -5000000000),
            ("1.5F", "float", 1.5),
            ("-0.1D", "double", -0.1),
            ("-12.34", "decimal(4,2)", decimal.Decimal("-12.34")),
            ("-123456789012345678901.5", "decimal(22,1)", decimal.Decimal("-123456789012345678901.5")),
            ("'größe'", "string", "größe"),
            ("X'00FF'", "binary", b"\x00\xff"),
            ("DATE '1969-12-31'", "date", datetime.date(1969, 12, 31)),
            ("TIMESTAMP '2026-01-02 03:04:05.000006'", "timestamp", datetime.datetime(2026, 1, 2, 3, 4, 5, 6)),
            ("CAST('1900-01-02' AS TIMESTAMP_NTZ)", "timestamp_ntz", datetime.datetime(1900, 1, 2)),
            ("INTERVAL 36 HOURS", "interval hour", datetime.timedelta(hours=36)),
            ("array(array(1, NULL), NULL, array())", "array<array<int>>", [[1, None], None, []]),
            ("map('a', array('x'), 'b', NULL)", "map<string,array<string>>", {"a": ["x"], "b": None}),
            ("named_struct('a', 1, 'm', map(1, true))", "struct<a:int,m:map<int,boolean>>", Row(a=1, m={1: True})),
            ("named_struct('a', 1, 'a', 2)", "struct<a:int,a:int>", (1, 2)),
        ]
        items = ", ".join(f"IF(id % 3 = 1, NULL, {sql}) AS c" for sql, _, _ in cases)
        frame = self.spark.sql(f"SELECT {items} FROM range(20) ORDER BY id")
        self.assertEqual([name for _, name in frame.dtypes], [name for _, name, _ in cases])
        expected_rows = [tuple(None if index % 3 == 1 else value for _, _, value in cases) for index in range(20)]
        self.assertEqual([tuple(row) for row in frame.collect()], expected_rows)
        self.assertEqual(self.read_rows(f"SELECT {items} FROM range(20) WHERE id < 0"), [])

    def test_streams_a_result_of_many_batches_in_order(self):
        sql = "SELECT id, nullif(string(id % 7), '0') AS text FROM range(700000) ORDER BY id"
        table = self.spark.sql(sql).toArrow()
        table.validate(full=True)
        self.assertGreater(table["id"].num_chunks, 2)
        self.assertEqual(table["id"].to_pylist(), list(range(700000)))
        self.assertEqual(table["text"].to_pylist(), [str(i % 7) if i % 7 else None for i in range(700000)])
        sql = "SELECT repeat('x', IF(id BETWEEN 100000 AND 100200, 100000, 1)) AS text FROM range(200000) ORDER BY id"
        lengths = pyarrow.compute.utf8_length(self.spark.sql(sql).toArrow()["text"]).to_pylist()
        self.assertEqual(lengths, [100000 if 100000 <= i <= 100200 else 1 for i in range(200000)])
        self.assertEqual(list(self.spark.sql("SELECT 1 AS a WHERE false").toPandas().columns), ["a"])

    def test_runs_a_command_once_and_a_query_for_each_action(self):
        self.spark.sql("CREATE TABLE counted (id INT)")
        count = self.spark.sql("SELECT count(*) FROM counted")
        insert = self.spark.sql("INSERT INTO counted VALUES (1)")
        self.assertEqual((insert.collect(), insert.collect(), insert.columns), ([], [], []))
        self.assertEqual(count.collect()[0][0], 1)
        self.spark.sql("ALTER TABLE counted ADD COLUMNS (a INT, b INT)")
        self.spark.sql("UPDATE counted SET a = 2")
        self.assertEqual(self.read_rows("SELECT * FROM counted"), [(1, 2, None)])
        self.spark.sql("DROP TABLE counted")
        self.assertFalse(self.spark.catalog.tableExists("counted"))

    def test_applies_a_command_once_if_its_responses_are_lost(self):
        stub = self.spark.client._stub
        execute, operation_ids = stub.ExecutePlan, []

        def drop_first_responses(request, **options):
            responses = list(execute(request, **options))
            operation_ids.append(request.operation_id)
            return responses if operation_ids.count(request.operation_id) > 1 else []

        stub.ExecutePlan = drop_first_responses
        self.spark.sql("CREATE TABLE resent AS SELECT 1 AS a")
        self.spark.sql("INSERT INTO resent VALUES (2)")
        self.spark.range(3, 4).selectExpr("int(id) AS a").writeTo("resent").append()
        self.spark.sql("CREATE TEMP VIEW resent AS TABLE resent")
        self.assertTrue(self.spark.catalog.dropTempView("resent"))
        self.assertEqual(self.read_rows("SELECT * FROM resent ORDER BY a"), [(1,), (2,), (3,)])
        self.assertEqual(len(operation_ids), 2 * len(set(operation_ids)))

    def test_publishes_an_audited_branch_by_a_procedure(self):
        self.spark.sql("CREATE TABLE audited TBLPROPERTIES ('write.wap.enabled' = 'true') AS SELECT 1 AS a")
        self.spark.conf.set("spark.wap.branch", "audit")
        self.spark.sql("INSERT INTO audited VALUES (2)")
        self.spark.sql("RESET spark.wap.branch")
        self.assertEqual(self.read_rows("TABLE audited"), [(1,)])
        call = self.spark.sql("CALL system.fast_forward('audited', 'main', 'audit')")
        self.assertEqual((call.collect()[0][0], call.collect()[0][0]), ("main", "main"))
        self.assertEqual(sorted(self.read_rows("TABLE audited")), [(1,), (2,)])

    def test_keeps_views_and_the_namespace_in_their_session(self):
        self.spark.sql("CREATE NAMESPACE shop")
        self.spark.sql("USE shop")
        self.spark.sql("CREATE TABLE orders (id INT COMMENT 'key') PARTITIONED BY (day DATE) COMMENT 'all'")
        self.spark.sql("CREATE TEMP VIEW first AS SELECT 1 AS a")
        self.spark.sql("CREATE TEMP VIEW second AS SELECT a + count(id) AS b FROM first LEFT JOIN orders ON true GROUP BY a")
        self.spark.sql("CREATE OR REPLACE TEMP VIEW first AS SELECT 5 AS a")
        self.assertEqual(self.read_rows("SELECT * FROM second"), [(5,)])
        self.assertEqual(self.read_rows("SHOW TABLES")[0], ("shop", "orders", False))

        catalog = self.spark.catalog
        self.assertEqual((catalog.currentCatalog(), catalog.currentDatabase()), ("spark_catalog", "shop"))
        self.assertIn("shop", [database.name for database in catalog.listDatabases()])
        self.assertEqual((catalog.databaseExists("shop"), catalog.databaseExists("none")), (True, False))
        self.assertEqual(
            sorted((table.name, table.database, table.description, table.tableType) for table in catalog.listTables()),
            [("first", None, None, "TEMPORARY"), ("orders", "shop", "all", "MANAGED"), ("second", None, None, "TEMPORARY")],
        )
        self.assertEqual(
            [column[:5] for column in catalog.listColumns("shop.orders")],
            [("id", "key", "int", True, False), ("day", None, "date", True, True)],
        )

        other = SparkSession.builder.create()
        self.addCleanup(other.stop)
        self.assertEqual([other.catalog.tableExists(name) for name in ("first", "orders", "shop.orders")], [False, False, True])
        self.assertEqual((catalog.dropTempView("second"), catalog.dropTempView("second")), (True, False))
        self.spark.sql("DROP VIEW first")
        self.assertRaises(errors.AnalysisException, self.spark.sql, "SELECT * FROM first")

    def test_applies_or_refuses_each_property(self):
        conf = self.spark.conf
        epoch = "SELECT string(timestamp_seconds(0))"
        conf.set("spark.sql.session.timeZone", "Asia/Tokyo")
        self.assertEqual(self.read_rows(epoch), [("1970-01-01 09:00:00",)])
        self.spark.sql("/* dbt */ SET TIME ZONE '+01:00'")
        self.assertEqual(self.read_rows(epoch), [("1970-01-01 01:00:00",)])
        self.spark.sql("RESET spark.sql.session.timeZone")
        self.assertEqual(self.read_rows(epoch), [("1970-01-01 00:00:00",)])
        self.assertEqual(self.read_rows("SET spark.sql.shuffle.partitions = 8"), [("spark.sql.shuffle.partitions", "8")])
        self.assertEqual((conf.get("spark.sql.shuffle.partitions"), conf.get("my.variable", "none")), ("8", "none"))
        self.assertRaises(errors.SparkNoSuchElementException, conf.get, "my.variable")
        for name, value in [("spark.sql.ansi.enabled", "false"), ("spark.hadoop.fs.defaultFS", "s3://other"), ("spark.sql.caseSensitive", "true")]:
            self.assertRaisesRegex(errors.AnalysisException, name, conf.set, name, value)
            self.assertRaisesRegex(errors.AnalysisException, name, self.spark.sql, f"SET {name}={value}")
        self.assertRaises(errors.AnalysisException, SparkSession.builder.config("spark.sql.ansi.enabled", "false").create)
        for name, value in [("spark.sql.session.timeZone", "Mars"), ("spark.lineal.none", "1"), ("spark.sql.warehouse.dir", "relative")]:
            self.assertRaises(errors.IllegalArgumentException, conf.set, name, value)
        with tempfile.TemporaryDirectory() as directory:
            pyarrow.parquet.write_table(pyarrow.table({"a": [1, 2]}), directory + "/input.parquet")
            conf.set("spark.lineal.table.input", directory)
            self.assertEqual(self.read_rows("SELECT sum(a) FROM input"), [(3,)])
            conf.set("spark.lineal.read_only", "true")
            self.assertRaisesRegex(errors.PySparkException, "read.only", self.spark.sql, "CREATE TABLE copy AS TABLE input")

    def test_raises_the_exception_classes_of_spark(self):
        for sql, expected_class, expected_condition in [
            ("SELEC 1", errors.ParseException, "PARSE_SYNTAX_ERROR"),
            ("SELECT 1; SELECT 2", errors.ParseException, "PARSE_SYNTAX_ERROR"),
            ("SELECT * FROM missing", errors.AnalysisException, "TABLE_OR_VIEW_NOT_FOUND"),
            ("SELECT 1 DIV id FROM range(1)", errors.ArithmeticException, "DIVIDE_BY_ZERO"),
            ("SELECT int('x' || id) FROM range(1)", errors.NumberFormatException, "CAST_INVALID_INPUT"),
            ("SELECT raise_error(repeat('é%', 9000) || id) FROM range(1)", errors.SparkRuntimeException, "INVALID_FUNCTION_ARGUMENT"),
        ]:
            with self.subTest(sql), self.assertRaises(expected_class) as failure:
                self.read_rows(sql)
            self.assertEqual(failure.exception.getCondition(), expected_condition)

    def test_lists_functions(self):
        catalog = self.spark.catalog
        self.assertEqual([function.name for function in catalog.listFunctions(pattern="posexplode*|UPPER")], ["posexplode", "posexplode_outer", "upper"])
        self.assertEqual([catalog.functionExists(name) for name in ["COUNT", "lag", "missing", "c*"]], [True, True, False, False])
        self.assertIn("upper(STRING)", catalog.getFunction("UPPER").description)
        self.assertRaisesRegex(errors.AnalysisException, "Unknown function", catalog.getFunction, "missing")
        self.assertEqual(self.read_rows("SHOW USER FUNCTIONS"), [])

    def test_interrupts_by_tag(self):
        interrupted_ids = []
        self.spark.registerProgressHandler(
            lambda **_: interrupted_ids or interrupted_ids.extend(self.spark.interruptTag("other") + self.spark.interruptTag("endless"))
        )
        self.spark.addTag("endless")
        self.assertRaisesRegex(errors.PySparkException, "OPERATION_CANCELED", self.read_rows, "SELECT max(hash(id)) FROM range(100000000000000)")
        self.assertEqual(len(interrupted_ids), 1)
        self.spark.clearProgressHandlers()
        self.assertEqual(self.read_rows("SELECT 1"), [(1,)])

    def test_stores_uploads_and_refuses_code(self):
        content = os.urandom(100000)
        upload_hash = self.spark.client.cache_artifact(content)
        self.assertTrue(self.spark.client._artifact_manager.is_cached_artifact(upload_hash))
        self.assertRaisesRegex(errors.AnalysisException, "not supported", self.spark.addArtifact, __file__, file=True)

    def test_refuses_a_wrong_token_and_a_stopped_session(self):
        for suffix in ["", "token=" + "0" * 64]:
            client = SparkConnectClient(re.sub("token=.*", suffix, os.environ["SPARK_REMOTE"]).rstrip(";"))
            self.assertRaisesRegex(SparkConnectGrpcException, "token is missing or wrong", client.get_configs, "spark.sql.ansi.enabled")
        self.spark.client.release_session()
        self.assertRaisesRegex(errors.PySparkException, "SESSION_CHANGED|NO_ACTIVE_SESSION", self.spark.sql, "SELECT 1")


# PySpark 4.1 can deadlock if the garbage collector finalizes a session during a call of another.
gc.disable()
unittest.main()
