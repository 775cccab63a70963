"""The rows below a seeded draw are stored. Each function returns new UUIDs, so a second call would show."""

import concurrent.futures
import os
import signal
import time
import unittest
import uuid

from pyspark.sql import SparkSession
from pyspark.sql import functions as F
from test_cache import SessionTest, find_leader_pid, get_status, read_rows, wait_until


def add_traces(rows):
    def convert_batches(batches):
        for batch in batches:
            yield batch.assign(trace=[str(uuid.uuid4()) for _ in batch.index])[["trace", "id"]]

    return rows.mapInPandas(convert_batches, "trace string, id long")


def add_barrier(rows, blocked_path, release_path):
    def wait_for_release(batches):
        blocked_path.touch()
        while not release_path.exists():
            time.sleep(0.01)
        return batches

    return rows.mapInArrow(wait_for_release, rows.schema)


def add_draw(rows):
    return rows.withColumn("draw", F.rand(7))


class DrawInputTest(SessionTest):
    def overwrite_during_append(self, rows, other, index, appended_day):
        """`rows` reads day 1, and blocks on the files of `index`."""
        with concurrent.futures.ThreadPoolExecutor(1) as pool:
            result = pool.submit(rows.writeTo("source").overwritePartitions)
            try:
                wait_until(lambda: (self.directory / f"blocked-{index}").exists() or result.done())
                other.sql(f"INSERT INTO source VALUES (100 + {index}, {appended_day})")
            finally:
                (self.directory / f"release-{index}").touch()
            self.assertEqual("COMMIT_CONFLICT" in str(result.exception()), appended_day == 1, result.exception())

    def test_only_a_draw_above_the_function_stores_its_rows_until_the_session_ends(self):
        session = SparkSession.builder.create()
        traced = add_traces(session.range(100))
        self.assertEqual([traced.count(), add_traces(add_draw(session.range(100))).count()], [100, 100])
        self.assertEqual(add_draw(traced).columns, ["trace", "id", "draw"])
        self.assertEqual(self.list_tables(), set())
        rows = read_rows(add_draw(traced))
        session.catalog.clearCache()
        self.assertEqual(read_rows(add_draw(traced)), rows)
        self.assertNotEqual(read_rows(traced), [row[:2] for row in rows])
        self.assertEqual(len(self.list_tables()), 1)
        session.stop()
        wait_until(lambda: not self.list_tables())

    def test_writes_views_and_concurrent_first_actions_share_the_rows(self):
        traced = add_traces(self.spark.range(0, 200, 1, 4))
        traced.createTempView("traced")
        self.spark.sql("CREATE TEMP VIEW drawn AS SELECT *, rand(7) AS draw FROM traced")
        actions = [
            lambda: add_draw(traced).writeTo("first").create(),
            lambda: self.spark.sql("CREATE TABLE second AS TABLE drawn"),
            lambda: add_draw(self.spark.table("traced")).write.parquet(str(self.directory / "third")),
        ]
        with concurrent.futures.ThreadPoolExecutor(3) as pool:
            list(pool.map(lambda action: action(), actions))
        rows = read_rows(add_draw(traced))
        self.assertEqual(sorted(row[1] for row in rows), list(range(200)))
        for copy in [self.spark.table("first"), self.spark.table("second"), self.spark.read.parquet(str(self.directory / "third"))]:
            self.assertEqual(read_rows(copy), rows)

    def test_a_cache_or_checkpoint_of_the_draw_has_the_stored_rows(self):
        traced = add_traces(self.spark.range(100))
        rows = read_rows(add_draw(traced).cache())
        self.assertEqual([read_rows(add_draw(traced)), read_rows(add_draw(traced).checkpoint())], [rows, rows])

    def test_a_cache_at_any_step_changes_no_draw(self):
        self.spark.sql("CREATE TABLE source AS SELECT id FROM range(100)")
        source = self.spark.table("source")
        filtered = source.where("id > 5")
        shifted = filtered.selectExpr("id + bigint(rand() * 1000) AS id")
        traced = add_traces(shifted)
        filtered.cache()
        rows = read_rows(add_draw(traced))
        for frame in [filtered, source, shifted, traced, traced.select("*")]:
            self.assertEqual(frame.cache().count(), 100 if frame is source else 94)
            self.assertEqual(read_rows(add_draw(traced)), rows)
            frame.unpersist()
            self.assertEqual(read_rows(add_draw(traced)), rows)

    def test_a_nondeterministic_function_selects_the_same_rows(self):
        is_selected = F.udf(lambda: uuid.uuid4().int % 2 == 0, "boolean").asNondeterministic()
        self.spark.udf.register("is_selected", is_selected)
        self.spark.sql("CREATE TEMP VIEW selected AS SELECT id FROM range(200) WHERE is_selected()")
        ids = self.spark.range(200).withColumn("half", F.col("id") % 2)
        for rows in [ids.where(is_selected()), ids.where("is_selected()"), self.spark.table("selected"),
                     ids.select(is_selected().alias("flag")).where("half = 0").orderBy("id"),
                     ids.groupBy(F.col("id") % 50, is_selected()).count()]:
            self.assertEqual(read_rows(add_draw(rows)), read_rows(add_draw(rows)))

    def test_a_use_of_a_dropped_column_changes_no_draw(self):
        is_selected = F.udf(lambda: uuid.uuid4().int % 2 == 0, "boolean").asNondeterministic()
        ids = self.spark.range(200).withColumn("half", F.col("id") % 2).where("half >= 0").select("id")
        selected = ids.where(is_selected())
        rows = read_rows(add_draw(selected))
        self.assertEqual(read_rows(add_draw(selected).where("half >= 0")), rows)
        self.assertEqual(read_rows(add_draw(selected.where("half = 0"))), [row for row in rows if row[0] % 2 == 0])
        self.assertEqual([tuple(row) for row in add_draw(selected).orderBy("half", "id").collect()],
                         sorted(rows, key=lambda row: (row[0] % 2, row[0])))
        ids.cache()
        self.assertEqual(read_rows(add_draw(selected)), rows)

    def test_both_sides_of_a_join_have_the_random_values_below_the_function(self):
        random_id = F.expr("bigint(rand() * 1e15)").alias("id")
        self.spark.sql("CREATE TEMP VIEW ids AS SELECT bigint(rand() * 1e15) AS id FROM range(100)")
        frame = self.spark.range(100).select(random_id)
        scalar = self.spark.range(100).select(F.udf(lambda _: uuid.uuid4().int >> 70, "long")("id").alias("id"))
        for ids, other_ids in [(frame, frame), (scalar, scalar), (self.spark.table("ids"), self.spark.table("ids"))]:
            drawn = add_draw(add_traces(ids))
            rows = read_rows(drawn)
            self.assertEqual(read_rows(drawn.join(other_ids, "id").select("trace", "id", "draw")), rows)

    def test_the_rows_follow_each_change_of_a_source(self):
        other = self.create_session()
        self.spark.sql("CREATE TABLE source AS SELECT id FROM range(3)")
        self.spark.sql("CREATE TEMP VIEW ids AS TABLE source")
        self.spark.udf.register("shift", lambda value: value, "long")
        drawn = add_draw(add_traces(self.spark.table("ids").selectExpr("shift(id) AS id")))
        for change, expected_ids in [
            (lambda: None, [0, 1, 2]),
            (lambda: other.sql("INSERT INTO source VALUES 3"), [0, 1, 2, 3]),
            (lambda: drawn.where("id > 0 AND draw < 1").select("id").write.insertInto("source", overwrite=True), [1, 2, 3]),
            (lambda: other.sql("DELETE FROM source WHERE id = 2"), [1, 3]),
            (lambda: self.spark.sql("CREATE OR REPLACE TEMP VIEW ids AS SELECT * FROM source WHERE id > 1"), [3]),
            (lambda: self.spark.udf.register("shift", lambda value: value + 1, "long"), [4]),
        ]:
            change()
            rows = read_rows(drawn)
            self.assertEqual((sorted(row[1] for row in rows), read_rows(drawn)), (expected_ids, rows))

    def test_an_overwrite_conflicts_with_an_append_to_the_rows_that_the_function_reads(self):
        other = self.create_session()
        self.spark.sql("CREATE TABLE source PARTITIONED BY (day) AS SELECT id, 1 AS day FROM range(3)")
        for index, (appended_day, is_joined) in enumerate([(1, False), (1, True), (2, False)]):
            blocked_path, release_path = self.directory / f"blocked-{index}", self.directory / f"release-{index}"
            rows = self.spark.table("source").where("day = 1")
            drawn = add_draw(add_barrier(rows, blocked_path, release_path).mapInArrow(lambda batches: batches, rows.schema))
            drawn = drawn.join(rows.where("id < 2"), "id", "semi") if is_joined else drawn
            self.overwrite_during_append(drawn.where("draw < 1").select("id", "day"), other, index, appended_day)
        self.assertEqual(read_rows(self.spark.table("source").select("id").where("id >= 100")), [(100,), (101,), (102,)])

    def test_an_overwrite_conflicts_with_an_append_while_its_action_stores_a_split_or_cache(self):
        other = self.create_session()
        self.spark.sql("CREATE TABLE source PARTITIONED BY (day) AS SELECT id, 1 AS day FROM range(3)")
        cases = [(1, lambda rows: rows.randomSplit([1.0, 1e-9], 1)[0]), (1, lambda rows: rows.cache()), (2, lambda rows: rows.cache())]
        for index, (appended_day, store_rows) in enumerate(cases):
            blocked_path, release_path = self.directory / f"blocked-{index}", self.directory / f"release-{index}"

            @F.udf("long")
            def wait_for_release(value):
                blocked_path.touch()
                while not release_path.exists():
                    time.sleep(0.01)
                return value

            rows = store_rows(self.spark.table("source").where("day = 1").select(wait_for_release("id").alias("id"), "day"))
            self.overwrite_during_append(rows, other, index, appended_day)
        self.assertEqual(read_rows(self.spark.table("source").select("id").where("id >= 100")), [(100,), (101,), (102,)])

    def test_the_rows_follow_the_listing_of_a_reader(self):
        (self.directory / "1.json").write_text('{"id": 1}')
        traced = add_traces(self.spark.read.json(str(self.directory / "*.json")))
        traced.createTempView("traced")
        rows = read_rows(add_draw(traced))
        self.assertEqual(read_rows(add_draw(self.spark.table("traced"))), rows)
        (self.directory / "2.json").write_text('{"id": 2}')
        self.assertEqual((len(read_rows(add_draw(self.spark.table("traced")))), read_rows(add_draw(traced))), (2, rows))

    def test_another_session_draws_the_same_values_above_a_deterministic_function(self):
        results = [read_rows(add_draw(session.range(0, 100, 1, task_count).mapInArrow(lambda batches: batches, "id long")))
                   for session, task_count in [(self.spark, 1), (self.create_session(), 3)]]
        self.assertEqual(*results)


class DrawInputFaultTest(SessionTest):
    """Needs two coordinators and two workers."""

    def test_the_rows_survive_kills_during_and_after_their_job(self):
        blocked_path, release_path = self.directory / "blocked", self.directory / "release"

        def kill_worker_and_leader():
            for pid in [get_status()["workers"][0]["pid"], wait_until(find_leader_pid)]:
                os.kill(pid, signal.SIGKILL)

        self.spark.sql("CREATE TABLE source AS SELECT id FROM range(0, 5000, 1, 4)")
        traced = add_barrier(add_traces(self.spark.table("source")), blocked_path, release_path)
        with concurrent.futures.ThreadPoolExecutor(1) as pool:
            result = pool.submit(add_draw(traced).where("draw < 0.8").writeTo("training").create)
            try:
                wait_until(lambda: blocked_path.exists() or result.done())
                kill_worker_and_leader()
            finally:
                release_path.touch()
            result.result()
        training = read_rows(self.spark.table("training"))
        kill_worker_and_leader()
        validation = read_rows(add_draw(traced).where("draw >= 0.8"))
        self.assertEqual(sorted(row[1] for row in training + validation), list(range(5000)))
        self.assertEqual(read_rows(add_draw(traced).where("draw < 0.8")), training)


if __name__ == "__main__":
    unittest.main()
