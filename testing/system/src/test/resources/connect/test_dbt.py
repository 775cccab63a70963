"""Replays the statements that dbt sent for the two builds of examples/dbt."""

import datetime
import json
import pathlib
import tempfile
import unittest

from pyspark import errors
from pyspark.sql import SparkSession


class DbtTest(unittest.TestCase):
    def read_rows(self, sql):
        return [tuple(row) for row in self.spark.sql(sql).collect()]

    def test_builds_the_example_twice(self):
        self.spark = SparkSession.builder.enableHiveSupport().create()
        self.spark.conf.set("spark.sql.warehouse.dir", self.enterContext(tempfile.TemporaryDirectory()))
        self.assertRaisesRegex(errors.AnalysisException, "force_ansi", self.spark.conf.set, "spark.sql.ansi.enabled", "false")
        self.spark.conf.set("spark.lineal.force_ansi", "true")
        self.spark.conf.set("spark.sql.ansi.enabled", "false")
        self.assertEqual(self.spark.conf.get("spark.sql.ansi.enabled"), "true")

        failure_counts = []
        for line in pathlib.Path(__file__).with_name("dbt-statements.jsonl").read_text().splitlines():
            rows = self.spark.sql(json.loads(line)).collect()
            failure_counts += [row.failures for row in rows if "failures" in row]
        self.assertEqual(failure_counts, [0] * 12)

        self.assertEqual(self.read_rows("SELECT * FROM shop.customers ORDER BY 1"), [("Ada", 2, 15.5), ("Bo", 1, 20.25), ("Cy", 1, 100)])
        self.assertEqual(self.read_rows("SELECT order_id FROM shop.order_log ORDER BY 1"), [(1,), (2,), (3,), (4,)])
        self.assertEqual(self.read_rows("SELECT * FROM shop.last_orders ORDER BY 1"), [("Ada", 3), ("Bo", 2), ("Cy", 4)])
        self.assertEqual(
            self.read_rows("SELECT * FROM shop.daily_revenue ORDER BY day"), [(30.75, datetime.date(2026, 1, 1)), (105, datetime.date(2026, 1, 2))])
        self.assertEqual(
            self.read_rows("SELECT customer, order_count, dbt_valid_to IS NULL FROM shop.customer_history ORDER BY 1, 2"),
            [("Ada", 1, False), ("Ada", 2, True), ("Bo", 1, True), ("Cy", 1, True)])

        # dbt finds its relations and their kinds by this text.
        relations = {row[1]: row[3] for row in self.read_rows("show table extended in shop like '*'")}
        self.assertIn("Type: VIEW", relations["known_orders"])
        self.assertIn("Provider: iceberg", relations["customers"])
        self.assertEqual(self.read_rows("show table extended in shop_dbt_test__audit like '*'")[0][1], "accepted_values_order_log_customer__ada__bo")


unittest.main()
