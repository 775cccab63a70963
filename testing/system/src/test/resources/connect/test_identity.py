"""A DataFrame or operation means one thing in all of its jobs. The expected rows are Spark's."""

import concurrent.futures
import gc
import itertools
import os
import pathlib
import shutil
import time
import unittest
import uuid
import zlib

import grpc
from pyspark import errors
from pyspark.sql import Observation, SparkSession
from pyspark.sql import functions as F
from pyspark.sql.connect import proto

from test_cache import wait_until
from test_dataframes import SessionTest, read_rows

TIME_ZONE = "spark.sql.session.timeZone"


class Gate:
    """A Python function that waits in each job until the test releases it."""

    def __init__(self, spark, directory):
        self.calls_path, self.release_path = calls_path, release_path = directory / "calls", directory / "release"

        def wait_for_release(value):
            with calls_path.open("a") as calls:
                calls.write("x")
            while not release_path.exists():
                time.sleep(0.01)
            return value

        spark.conf.set("spark.lineal.python.deterministic", "wait_for_release")
        self.function = F.udf(wait_for_release, "long")

    def run_action(self, action, interference):
        """Calls `interference` while the first job of `action` runs."""
        self.calls_path.unlink(missing_ok=True)
        self.release_path.unlink(missing_ok=True)
        with concurrent.futures.ThreadPoolExecutor() as executor:
            result = executor.submit(action)
            try:
                wait_until(lambda: self.calls_path.exists() or result.done())
                interference()
            finally:
                self.release_path.touch()
            return result.result()


class ActionTest(SessionTest):
    def setUp(self):
        super().setUp()
        self.gate = Gate(self.spark, self.directory)
        self.other = SparkSession.builder.create()
        self.addCleanup(self.other.stop)
        self.other.conf.set("spark.sql.warehouse.dir", str(self.directory / "warehouse"))
        self.spark.sql("CREATE TABLE events AS SELECT id FROM range(3)")
        self.events = self.spark.table("events").where(self.gate.function("id") >= 0)

    def append_event(self):
        self.other.sql("INSERT INTO events SELECT max(id) + 1 FROM events")

    def test_all_jobs_read_one_version(self):
        observation = Observation()
        observed = self.events.withColumn("time", F.current_timestamp()).observe(observation, F.max("id"), F.max("time"))
        self.gate.run_action(observed.writeTo("copy").create, self.append_event)
        self.assertEqual(observation.get, self.spark.table("copy").agg(F.max("id"), F.max("time")).first().asDict())
        rows = self.gate.run_action(lambda: self.events.orderBy(F.desc("id")).tail(2), self.append_event)
        self.assertEqual([row.id for row in rows], [1, 0])
        counts = self.events.groupBy("id").pivot("id").count()
        self.assertEqual([len(row) for row in self.gate.run_action(counts.collect, self.append_event)], [6] * 5)

    def test_a_later_job_reads_further_tables_at_the_same_state(self):
        self.spark.sql("CREATE TABLE totals AS SELECT count(*) AS total FROM events")

        def append_to_both():
            self.append_event()
            self.other.sql("INSERT OVERWRITE totals SELECT count(*) FROM events")

        observation = Observation()
        joined = self.events.observe(observation, F.count("*").alias("n")).crossJoin(self.spark.table("totals"))
        rows = self.gate.run_action(joined.collect, append_to_both)
        self.assertEqual({observation.get["n"], len(rows)}, {rows[0].total})

    def test_all_jobs_read_one_definition_of_a_view(self):
        self.spark.sql("CREATE VIEW selected AS SELECT id FROM events")
        observation = Observation()
        observed = self.spark.table("selected").where(self.gate.function("id") >= 0).observe(observation, F.max("id").alias("id"))
        rows = self.gate.run_action(observed.collect, lambda: self.other.sql("CREATE OR REPLACE VIEW selected AS SELECT id + 10 AS id FROM events"))
        self.assertEqual(observation.get["id"], max(row.id for row in rows))

    def test_a_later_job_reads_further_views_at_the_same_state(self):
        self.spark.sql("CREATE VIEW totals AS SELECT 3 AS total")

        def change_both():
            self.append_event()
            self.other.sql("CREATE OR REPLACE VIEW totals AS SELECT 4 AS total")

        observation = Observation()
        joined = self.events.observe(observation, F.count("*").alias("n")).crossJoin(self.spark.table("totals"))
        rows = self.gate.run_action(joined.collect, change_both)
        self.assertEqual({observation.get["n"], len(rows)}, {rows[0].total})

    def test_an_overwrite_loses_no_commit_after_its_first_job(self):
        observed = self.events.observe(Observation(), F.count("*"))
        with self.assertRaisesRegex(errors.PySparkException, "COMMIT_CONFLICT"):
            self.gate.run_action(lambda: observed.writeTo("events").overwrite(F.lit(True)), self.append_event)
        self.assertEqual(self.spark.table("events").count(), 4)

    def create_write(self, frame, table):
        request = self.spark.client._execute_plan_request_with_metadata()
        request.operation_id = str(uuid.uuid4())
        writer = frame.writeTo(table)._write
        writer.mode = "create_or_replace"
        request.plan.command.CopyFrom(writer.command(self.spark.client))
        return request

    def send_request(self, request):
        return self.spark.client._stub.ExecutePlan(request, metadata=self.spark.client._builder.metadata())

    def test_an_interrupted_request_does_not_run_again(self):
        request = self.create_write(self.events.cache(), "copy")
        interrupted_ids = []
        with self.assertRaisesRegex(grpc.RpcError, "OPERATION_CANCELED"):
            self.gate.run_action(lambda: list(self.send_request(request)), lambda: interrupted_ids.extend(self.spark.interruptAll()))
        self.assertIn(request.operation_id, interrupted_ids)
        self.assertRaisesRegex(grpc.RpcError, "OPERATION_CANCELED", list, self.send_request(request))
        self.assertFalse(self.spark.catalog.tableExists("copy"))

    def test_a_resent_request_shares_the_jobs_and_the_metrics(self):
        row = self.spark.range(1).select(self.gate.function("id").alias("id"))
        request = self.create_write(row.observe("metrics", F.count("id")), "copy")
        first_call = self.send_request(request)
        wait_until(self.gate.calls_path.exists)
        first_call.cancel()
        second_call = self.send_request(request)
        self.gate.release_path.touch()
        for responses in [list(second_call), list(self.send_request(request))]:
            self.assertEqual([metrics.values[0].long for response in responses for metrics in response.observed_metrics], [1])
        self.assertEqual(self.gate.calls_path.read_text(), "xx")

    def test_a_failure_of_the_session_does_not_fail_a_write(self):
        state = pathlib.Path(os.environ["CLUSTER_DIRECTORY"], "state/sessions-v1")
        self.spark.conf.set("marker", marker := str(uuid.uuid4()))
        [directory] = {path.parent for path in state.glob("*/*.json") if marker in path.read_text()}
        cached = self.spark.table("events").cache()
        self.assertEqual(cached.count(), 3)
        obstacles = []

        def damage_next_record():
            number = max(int(path.stem) for path in directory.glob("*.json"))
            obstacles.append(directory / f"{number + 1:012}.json")
            obstacles[0].write_text("damaged")

        row = self.spark.range(1).select(self.gate.function("id"))
        self.gate.run_action(lambda: row.write.insertInto("events"), damage_next_record)
        obstacles[0].unlink()
        self.assertEqual(cached.count(), 4)

    def test_a_large_row_resumes_between_its_chunks(self):
        client = self.spark.client
        request = client._execute_plan_request_with_metadata()
        request.operation_id = str(uuid.uuid4())
        request.plan.CopyFrom(self.spark.sql("SELECT repeat(string(id), 35000000 * int(id)) FROM range(0, 2, 1, 1)")._plan.to_proto(client))
        chunks = [response for response in self.send_request(request) if response.arrow_batch.num_chunks_in_batch]
        self.assertEqual([chunk.arrow_batch.chunk_index for chunk in chunks], [0, 1])
        resumption = proto.ReattachExecuteRequest(
            session_id=request.session_id, user_context=request.user_context,
            operation_id=request.operation_id, last_response_id=chunks[0].response_id)
        self.assertEqual(next(client._stub.ReattachExecute(resumption, metadata=client._builder.metadata())), chunks[1])

    def test_a_damaged_upload_is_refused(self):
        client = self.spark.client
        request = proto.AddArtifactsRequest(session_id=self.spark.session_id)
        artifact = request.batch.artifacts.add(name="pyfiles/rates.py")
        artifact.data.data, artifact.data.crc = b"RATE = 3", zlib.crc32(b"RATE = 2")
        self.assertRaisesRegex(grpc.RpcError, "CRC-32", client._stub.AddArtifacts, iter([request]), metadata=client._builder.metadata())


class ListingTest(SessionTest):
    def write_rows(self, name, start, mode="overwrite"):
        self.spark.range(start, start + 1).write.mode(mode).parquet(str(self.directory / name))

    def test_a_reader_keeps_its_files_until_a_refresh(self):
        landing = str(self.directory / "landing")
        self.write_file("landing/1.json", '{"id": 1}\n')
        batch = self.spark.read.json(landing)
        self.assertEqual(batch.count(), 1)
        batch.createTempView("batch")
        self.write_file("landing/2.json", '{"id": 2}\n')
        self.assertEqual([read_rows(batch), read_rows(self.spark.table("batch"))], [[(1,)], [(1,), (2,)]])
        self.assertEqual(self.spark.read.json(landing).count(), 2)
        self.write_file("landing/3.json", '{"id": 3}\n')
        self.spark.catalog.refreshByPath(landing)
        self.assertEqual(batch.count(), 3)

    def test_a_query_keeps_the_files_of_its_paths(self):
        self.spark.range(1).createTempView("ids")
        for name in ["a", "b"]:
            self.write_file(f"{name}/1.json", '{"id": 1}\n')
        paths = f"TABLE json.`{self.directory}/a` UNION ALL TABLE json.`{self.directory}/b`"
        frames = [self.spark.sql(paths), self.spark.sql(paths + " UNION ALL TABLE ids")]
        self.assertEqual([frame.count() for frame in frames], [2, 3])
        self.write_file("b/2.json", '{"id": 2}\n')
        self.assertEqual([frame.count() for frame in frames + [self.spark.sql(paths)]], [2, 3, 3])

    def test_a_filter_skips_the_replaced_partitions(self):
        path = str(self.directory / "days")
        self.spark.range(3).withColumn("day", F.col("id")).write.partitionBy("day").parquet(path)
        days = self.spark.read.parquet(path)
        for day in range(3):
            self.assertEqual(read_rows(days.where(days.day == day)), [(day, day)])
            self.spark.range(5).write.mode("overwrite").parquet(f"{path}/day={day}")
            self.assertRaisesRegex(errors.PySparkException, "INPUT_CHANGED", days.count)

    def test_a_reader_keeps_its_inferred_schema(self):
        first_day = '{"code": "A7", "coupon": "x", "price": 1.5}\n'
        self.write_file("events/day=1/part.json", first_day)
        self.write_file("events/day=2/part.json", '{"code": 9, "price": 2}\n')
        events = self.spark.read.json(str(self.directory / "events"))
        cached = events.select("*").cache()
        rows = read_rows(cached)
        self.write_file("events/day=1/part.json", first_day * 2)
        self.assertEqual(repr(read_rows(events.where("day = 2"))), "[('9', None, 2.0, 2)]")
        self.assertEqual(read_rows(cached), rows)
        self.assertRaisesRegex(errors.PySparkException, "INPUT_CHANGED.*refreshByPath", events.collect)

    def test_a_csv_reader_keeps_its_integer_types_until_a_refresh(self):
        path = str(self.directory / "days")
        self.write_file("days/day=1/part.csv", "a,b\n1,3000000000\n")
        self.write_file("days/day=2/part.csv", "a,b\n2,3\n")
        days = self.spark.read.csv(path, header=True, inferSchema=True)
        cached = days.select("a").cache()
        self.assertEqual(cached.count(), 2)
        self.write_file("days/day=1/part.csv", "a,b\n3000000000,10\n")
        self.assertEqual([read_rows(cached), read_rows(days.where("day = 2"))], [[(1,), (2,)], [(2, 3, 2)]])
        self.assertEqual(days.select("a", "b").dtypes, [("a", "int"), ("b", "bigint")])
        self.spark.catalog.refreshByPath(path)
        self.assertEqual(days.select("a", "b").dtypes, [("a", "bigint"), ("b", "int")])

    def test_a_stored_sample_follows_the_time_zone_and_the_options(self):
        path = self.write_file("times.csv", "1970-01-01 09:00:00\n")
        seconds = self.spark.read.csv(path, "t timestamp").selectExpr("bigint(t)")
        for zone, expected in [("UTC", 32400), ("Asia/Tokyo", 0)]:
            self.spark.conf.set(TIME_ZONE, zone)
            self.assertEqual(read_rows(seconds), [(expected,)])
        path = self.write_file("ids.json", '{"id": 1}\n')
        self.assertEqual(read_rows(self.spark.sql(f"SELECT * FROM json.`{path}`, text.`{path}`")), [(1, '{"id": 1}')])

    def test_a_refresh_of_a_view_makes_its_readers_list_again(self):
        self.write_file("other/1.json", '{"id": 1}\n')
        other = self.spark.read.json(str(self.directory / "other"))
        self.assertEqual(other.count(), 1)
        self.write_file("other/2.json", '{"id": 2}\n')
        for name, is_cached in [("cached", True), ("plain", False)]:
            self.write_file(f"{name}/1.json", '{"id": 1}\n')
            frame = self.spark.read.json(str(self.directory / name)).where("id > 0")
            (frame.cache() if is_cached else frame).createTempView(name)
            self.assertEqual(frame.count(), 1)
            for count, refresh in enumerate([self.spark.catalog.refreshTable, lambda view: self.spark.sql(f"REFRESH TABLE {view}")], 2):
                self.write_file(f"{name}/{count}.json", '{"id": 2}\n')
                refresh(name)
                self.assertEqual([frame.count(), self.spark.table(name).count()], [count] * 2)
        self.assertEqual(other.count(), 1)

    def test_a_write_keeps_the_listings_of_a_path_that_no_cache_reads(self):
        path = str(self.directory / "orders")
        self.assertEqual(self.spark.createDataFrame([("DE",)], "country string").cache().count(), 1)
        self.write_rows("other", 0)
        self.spark.read.parquet(str(self.directory / "other")).cache()
        self.write_rows("orders", 1)
        before = self.spark.read.parquet(path)
        self.assertEqual(before.count(), 1)
        self.spark.range(2, 3).write.mode("append").option("atomic", False).parquet(path)
        self.assertEqual(read_rows(self.spark.read.parquet(path).exceptAll(before)), [(2,)])

    def test_an_unread_cache_follows_each_write(self):
        self.write_rows("source", 0)
        frame = self.spark.read.parquet(str(self.directory / "source"))
        frame.createTempView("source")
        self.spark.catalog.cacheTable("source")
        for start in [1, 2]:
            self.assertEqual(frame.select("id").columns, ["id"])
            self.write_rows("source", start)
        self.assertEqual(read_rows(frame), [(2,)])

    def test_only_cached_rows_outlast_their_files(self):
        self.write_rows("source", 1)
        self.write_rows("other", 2)
        plain, cached = (self.spark.read.parquet(str(self.directory / "source")).coalesce(1) for _ in range(2))
        self.assertEqual([read_rows(plain), read_rows(cached.cache())], [[(1,)]] * 2)
        shutil.rmtree(self.directory / "source")
        shutil.copytree(self.directory / "other", self.directory / "source")
        self.assertEqual(read_rows(cached), [(1,)])
        self.assertRaisesRegex(errors.PySparkException, "INPUT_CHANGED", plain.count)

    def test_a_write_discards_the_cached_rows_of_each_pattern(self):
        for name, pattern in [("a/day-1", "a/day-*"), ("b/x", "b/{x,y}"), ("c,d", "c,d"), ("e/f", "e/*/*.parquet")]:
            self.write_rows(name, 1)
            cached = self.spark.read.parquet(str(self.directory / pattern)).cache()
            self.write_rows(name, 0)
            self.assertEqual(read_rows(cached), [(0,)])
            self.write_rows(name, 2)
            self.assertEqual(read_rows(cached), [(2,)], pattern)
        self.spark.sql("CREATE TABLE t AS SELECT 1 AS id")
        snapshots = self.spark.table("t.snapshots").select("snapshot_id").cache()
        self.assertEqual(snapshots.count(), 1)
        self.spark.sql("INSERT INTO t VALUES 2")
        self.assertEqual(snapshots.count(), 2)


class ViewTest(SessionTest):
    def test_a_view_keeps_its_time_zone(self):
        items = """hour(t), to_date(t), string(t), from_unixtime(id), unix_timestamp(string(date(t)), 'yyyy-MM-dd'),
            bigint(timestamp '2027-01-01 00:00'), transform(array(t), x -> hour(x)), to_json(struct(t)),
            bigint(date_trunc('day', t)), bigint(try_cast(string(date(t)) AS timestamp)), t < '2027-01-15 10:00', current_timezone()"""
        self.spark.sql("CREATE TABLE times AS SELECT id, timestamp_seconds(id) AS t FROM range(1800000000, 1800000001)")
        expected = []
        for name, zone in [("a", "America/New_York"), ("b", "Asia/Tokyo"), ("c", "PST")]:
            self.spark.conf.set(TIME_ZONE, zone)
            frame = self.spark.sql(f"SELECT {items} FROM times")
            expected += read_rows(frame) * 2
            frame.createTempView(name)
            self.spark.sql(f"CREATE TEMP VIEW {name}2 AS SELECT {items} FROM times")
        union = self.spark.sql(" UNION ALL ".join(f"TABLE {name}" for name in ["a", "a2", "b", "b2", "c", "c2"]))
        self.assertEqual(read_rows(union), sorted(expected, key=repr))
        self.spark.sql("CREATE TEMP VIEW local AS SELECT t, hour(t) AS h FROM times")
        self.spark.conf.set(TIME_ZONE, "UTC")
        self.assertEqual(read_rows(self.spark.sql("SELECT h, hour(t) FROM local WHERE h = 0")), [(0, 8)])

    def test_a_dataframe_keeps_a_registered_function(self):
        frames = []
        for rate in [2, 3]:
            self.spark.udf.register("convert", lambda value, rate=rate: value * rate, "int")
            frames.append(self.spark.sql("SELECT convert(10) AS price"))
            self.spark.range(1).selectExpr("convert(10)").createTempView(f"rate_{rate}")
        self.assertEqual(read_rows(frames[0].union(frames[1])), [(20,), (30,)])
        self.assertEqual(read_rows(self.spark.sql("TABLE rate_2 UNION ALL TABLE rate_3")), [(20,), (30,)])

    def test_the_view_of_a_dataframe_keeps_the_inputs_of_a_sql_view(self):
        for name in ["a", "b"]:
            self.spark.range(1).createTempView(name)
        self.spark.sql("CREATE TEMP VIEW united AS TABLE a UNION ALL TABLE b")
        self.spark.table("united").createTempView("kept")
        for name in ["a", "b"]:
            self.spark.range(5).createOrReplaceTempView(name)
        self.assertEqual([self.spark.table(name).count() for name in ["kept", "united"]], [2, 10])

    def test_a_query_keeps_what_its_names_denoted(self):
        frames = []
        for day in range(3):
            self.spark.range(day, day + 1).createOrReplaceTempView("input")
            self.spark.sql("CREATE OR REPLACE TEMP VIEW doubled AS SELECT 2 * id AS id FROM input")
            frames.append(self.spark.sql("SELECT id + :n FROM doubled", {"n": 1}))
        self.spark.catalog.dropTempView("input")
        self.assertEqual(read_rows(frames[0].union(frames[1]).union(frames[2])), [(1,), (3,), (5,)])

        self.spark.sql("CREATE TABLE orders AS SELECT 500 AS amount")
        for _ in range(20):
            discounted = self.spark.sql("SELECT amount - 10 AS amount FROM orders")
            discounted.createOrReplaceTempView("orders")
        self.assertEqual(read_rows(discounted), [(300,)])
        self.spark.sql("DROP TABLE orders")
        stored = self.spark.sql("TABLE orders")
        self.spark.sql("CREATE NAMESPACE shop")
        self.spark.sql("USE shop")
        self.assertEqual(read_rows(stored), [(500,)])


class RandomTest(SessionTest):
    def test_a_generated_seed_repeats_wherever_it_is_used(self):
        rows, draw = self.spark.range(0, 2000, 1, 3), F.rand()
        values = F.array_repeat(F.lit(0), 3)
        for column in [
            F.when(F.col("id") % 2 == 0, draw).otherwise(-draw),
            F.transform(values, lambda _: draw),
            F.transform(values, lambda _: F.transform(values, lambda _, index: F.randn())),
            F.transform_values(F.create_map(F.lit(1), F.lit(0), F.lit(2), F.lit(0)), lambda key, value: F.uuid()),
        ]:
            drawn = rows.select("id", column.alias("x"))
            first = read_rows(drawn)
            self.assertEqual(read_rows(drawn.where("id % 2 = 0").union(drawn.where("id % 2 = 1"))), first)
            self.assertEqual(len({repr(row[1]) for row in first}), 2000)
        self.assertEqual(rows.select(F.explode(F.transform(values, lambda _: draw))).distinct().count(), 6000)
        for how in ["inner", "full", "semi"]:
            pairs = rows.join(self.spark.range(2).toDF("other"), draw < 0.5, how)
            self.assertEqual(read_rows(pairs), read_rows(pairs))
        self.assertAlmostEqual(pairs.count(), 1500, delta=150)

    def test_equal_elements_draw_independently_in_every_lambda(self):
        rows, draw = self.spark.range(500), F.rand()
        values, empty = F.array_repeat(F.lit(0), 3), F.array().cast("array<double>")
        for column, value_count in [
            (F.zip_with(values, F.array(F.lit(1)), lambda x, y: x + F.coalesce(y, F.lit(0)) + draw), 3),
            (F.aggregate(values, empty, lambda drawn, x: F.array_append(drawn, x + draw)), 3),
            (F.aggregate(values, empty, lambda drawn, x: F.array_append(drawn, draw), lambda drawn: F.array_append(drawn, draw)), 4),
            (F.flatten(F.transform(values, lambda x: F.zip_with(values, values, lambda y, z: x + y + z + draw))), 9),
            (F.aggregate(values, empty, lambda drawn, x: F.concat(drawn, F.transform(values, lambda y: x + y + draw))), 9),
        ]:
            drawn = rows.select("id", F.explode(column).alias("x"))
            first = read_rows(drawn)
            self.assertEqual(read_rows(drawn.where("id % 2 = 0").union(drawn.where("id % 2 = 1"))), first)
            self.assertEqual(len({row[1] for row in first}), 500 * value_count)
        shuffled = rows.select(F.array_sort(F.sequence(F.lit(1), F.lit(3)), lambda x, y: F.when(draw < 0.5, -1).otherwise(1)))
        self.assertEqual(read_rows(shuffled), read_rows(shuffled))
        self.assertEqual({tuple(row[0]) for row in shuffled.collect()}, set(itertools.permutations([1, 2, 3])))

    def test_a_cache_keeps_the_keys_of_passed_draws_and_of_python_maps(self):
        rows, generated = self.spark.range(0, 300, 1, 3), F.rand()
        drawn = rows.select("id", F.rand(7).alias("r"))
        inner = rows.where(F.rand(7) < 0.9)
        cases = {
            "column": (drawn, lambda cached: cached),
            "selected above": (drawn, lambda cached: cached.where("r < 0.5")),
            "limited above": (rows.orderBy(F.rand(7)), lambda cached: cached.limit(100)),
            "two seeds": (rows.where(F.rand(7) < 0.7).where(generated < 0.7), lambda cached: cached),
            "groups": (rows.sample(0.5, 7).groupBy((F.col("id") % 40).alias("id")).count(), lambda cached: cached),
            "union": (rows.sample(0.5, 7).union(self.spark.range(1000, 1100)), lambda cached: cached),
            "two caches": (inner, lambda cached: cached.where("id > 5").cache()),
            "map": (rows.mapInPandas(lambda batches: batches, "id long").where("id > 5"), lambda cached: cached),
            "below a map": (rows.where("id > 6"), lambda cached: cached.mapInPandas(lambda batches: batches, "id long")),
            "grouped map": (rows.groupBy(F.col("id") % 3).applyInPandas(lambda group: group, "id long"), lambda cached: cached),
        }
        for name, (cached, continue_plan) in cases.items():
            with self.subTest(name):
                result = continue_plan(cached).select("id", F.rand(7), F.rand(8), generated)
                expected = read_rows(result)
                self.spark.catalog.clearCache()
                cached.cache()
                self.assertEqual(read_rows(result), expected)
                self.assertEqual(read_rows(continue_plan(cached).select("id", F.rand(7), F.rand(8), generated)), expected)
                self.spark.catalog.clearCache()

    def test_a_cache_does_not_change_the_draws_above_it(self):
        self.spark.sql("CREATE TABLE source AS SELECT id, id % 7 AS k FROM range(100)")
        source = self.spark.table("source")
        totals = source.groupBy("k").agg(F.sum("id").alias("id"))
        for rows in [self.spark.range(50).withColumn("k", F.col("id")), totals, source.union(source).sample(0.5, 3)]:
            # The keys of a join depend on whether its inputs are unique, and share a source.
            readers = [rows.withColumn("draw", F.rand(7)), source.join(rows, "k", "left").sample(0.5)]
            expected = [read_rows(reader) for reader in readers]
            rows.cache()
            self.assertEqual([read_rows(reader) for reader in readers], expected)

    def test_one_seed_samples_a_cache_and_its_source_independently(self):
        source = self.spark.range(4000)
        half = source.sample(0.5, 42).cache()
        self.assertAlmostEqual(half.sample(0.5, 42).count(), 1000, delta=150)
        # Another seed in the same job reads the stored keys.
        drawn = half.select(F.rand(1).alias("other"), F.rand(42).alias("same"))
        self.assertAlmostEqual(drawn.where("other < 2 AND same < 0.5").count(), 1000, delta=150)
        groups = source.groupBy("id").count().cache()
        self.assertAlmostEqual(groups.sample(0.5, 42).join(source.sample(0.5, 42), "id").count(), 1000, delta=150)

    def test_all_parts_of_a_split_precede_a_write(self):
        self.spark.sql("CREATE TABLE source AS SELECT id FROM range(100)")
        source = self.spark.table("source")
        for change in [lambda: self.spark.sql("INSERT INTO source SELECT id + 100 FROM source"),
                       lambda: source.selectExpr("id + 200").write.insertInto("source")]:
            expected = read_rows(source)
            parts = source.randomSplit([1.0] * 6, 7)
            rows = read_rows(parts[0])
            change()
            self.assertEqual(sorted(rows + [row for part in parts[:0:-1] for row in read_rows(part)], key=repr), expected)
        parts = source.randomSplit([1.0] * 6, 7)
        parts[0].write.insertInto("source")
        self.assert_refused("before or after that change", parts[5].collect)


class PartitionTest(SessionTest):
    def test_coalesce_and_cache_divide_no_partition(self):
        rows = self.spark.range(0, 4000, 1, 4).withColumn("user", F.col("id") % 10)
        by_user = rows.repartition(8, "user")
        for frame in [by_user.coalesce(2), by_user.select("user").cache(), rows.repartition(3, F.col("user") + 1).localCheckpoint()]:
            self.assertEqual(frame.select("user", F.spark_partition_id()).distinct().count(), 10)
        self.assertEqual(rows.repartition(1).cache().select(F.spark_partition_id()).distinct().count(), 1)


class NameTest(SessionTest):
    def test_a_star_has_the_columns_of_its_dataframe(self):
        transfers = self.spark.createDataFrame([(1, 2, 500)], "sender int, receiver int, amount int")
        accounts = self.spark.createDataFrame([("x", 2)], "name string, receiver int")
        totals = transfers.groupBy("sender").agg(F.sum("amount").alias("total"))
        for how in ["inner", "right", "full"]:
            joined = transfers.join(accounts, "receiver", how)
            self.assertEqual(read_rows(joined.select(transfers["*"], accounts["*"])), [(1, 2, 500, "x", 2)])
        self.assertEqual(read_rows(joined.select(F.concat_ws("-", transfers["*"]))), [("1-2-500",)])
        self.assertEqual(totals.join(transfers, "sender").select(transfers["*"]).columns, transfers.columns)
        self.assert_refused("replaced or dropped", transfers.drop("amount").select(transfers["*"]).collect)
        both = transfers.union(transfers)
        self.assertEqual(transfers.join(both, transfers.sender == both.sender).select(transfers.sender).count(), 2)

    def test_copies_of_a_column(self):
        row = self.spark.sql("SELECT 1 AS k, 2 AS v")
        self.assertEqual(row.select("k", "k", "v").drop(row.k).columns, ["v"])
        totals = row.select("k", "k").toDF("p", "q").rollup("p", "q").agg(F.grouping_id())
        self.assertEqual(read_rows(totals), [(1, 1, 0), (1, None, 1), (None, None, 3)])
        self.assertEqual(row.selectExpr("string(v)").columns, ["v"])
        self.assertEqual([row.sampleBy("k", {key: 1.0}, 1).count() for key in [1, "1"]], [1, 0])

    def test_a_hidden_key_leads_its_alias(self):
        left, right = self.spark.sql("SELECT 1 AS k"), self.spark.sql("SELECT 2 AS v, 1 AS k").alias("r")
        joined = left.join(right, "k").withColumn("w", F.lit(3))
        self.assertEqual(joined.select("r.*").columns, ["k", "v"])
        self.assertEqual(joined.localCheckpoint().columns, ["k", "v", "w"])

    def test_a_reader_returns_the_table_and_version_that_it_names(self):
        self.spark.sql("CREATE TABLE orders AS SELECT 1 AS id")
        self.spark.range(5).createTempView("orders")
        self.assertEqual(self.spark.read.format("iceberg").load("orders").count(), 1)
        self.assert_refused("set only one", self.spark.read.options(branch="main", timestampAsOf="2020-01-01").table("orders").count)

    def test_a_lambda_parameter_hides_no_column(self):
        row = self.spark.range(1).select([F.lit(100).alias(f"x_{index}") for index in range(100)])
        total = F.greatest(*row.columns)
        self.assertEqual(read_rows(row.select(F.transform(F.array(F.lit(200)), lambda value: value + total))), [([300],)])

    def test_nested_fields_match_by_name(self):
        row = self.spark.sql("SELECT array(7) AS skus, map(1, struct(48 AS lat, 11 AS lon)) AS m, array(struct(1 AS n)) AS items")
        zipped = F.arrays_zip(F.col("skus").alias("sku"), "skus", F.array(F.lit(1)), row["items"].n)
        self.assertEqual(row.select(F.to_json(zipped)).first()[0], '[{"sku":7,"skus":7,"2":1,"n":1}]')
        target = self.spark.createDataFrame([], "m map<int, struct<lon: int, lat: int>>").schema
        self.assertEqual(row.to(target).first().m[1].lat, 48)

    def test_errors_name_the_position_and_the_cause(self):
        self.spark.sql("SET day=1")
        for sql, message in [
            ("\nSELECT nope FROM range(1)", "line 2, column 8"),
            ("SELECT ${day}", "substitution of the property"),
            ("DECLARE VARIABLE x INT DEFAULT 1", "SQL_UNSUPPORTED.*variable"),
            ("SELECT * FROM IDENTIFIER('t')", "IDENTIFIER clause"),
            ("SELECT to_json(struct(1), map('a', 'b'))", "SQL_UNSUPPORTED.*options of to_json"),
        ]:
            self.assert_refused(message, lambda: self.spark.sql(sql))

    def test_the_catalog_lists_the_default_namespace(self):
        self.spark.sql("CREATE TABLE orders AS SELECT 1 AS id")
        self.spark.catalog.setCurrentDatabase(self.spark.catalog.currentDatabase())
        self.assertEqual([table.name for table in self.spark.catalog.listTables()], ["orders"])


if __name__ == "__main__":
    # The finalizers of PySpark can deadlock with several sessions.
    gc.disable()
    unittest.main()
