"""Caches, checkpoints and splits. Each query is random, so a second computation would show."""

import concurrent.futures
import contextlib
import gc
import json
import os
import pathlib
import signal
import subprocess
import sys
import tempfile
import time
import unittest
import urllib.request

from pyspark import StorageLevel, errors
from pyspark.sql import SparkSession
from pyspark.sql import functions as F
from pyspark.sql.connect.plan import RemoveRemoteCachedRelation

EXAMPLES = pathlib.Path(os.environ["LINEAL"]).parent.parent / "examples"
sys.path.append(str(EXAMPLES))
import attribution

CLUSTER_DIRECTORY = pathlib.Path(os.environ["CLUSTER_DIRECTORY"])
BLOCKED_WRITE = """
import pathlib, sys, time
from pyspark.sql import SparkSession, functions as F
url, started_path, release_path = sys.argv[1:]
spark = SparkSession.builder.remote(url).getOrCreate()

@F.udf("long")
def wait_for_release(value):
    pathlib.Path(started_path).touch()
    while not pathlib.Path(release_path).exists():
        time.sleep(0.01)
    return value

spark.range(0, 1, 1, 1).select(wait_for_release("id")).write.insertInto("source")
"""


def read_rows(frame):
    return sorted((tuple(row) for row in frame.collect()), key=repr)


def add_draw(frame):
    return frame.withColumn("draw", F.expr("rand()"))


def list_cache_tables():
    return {path for path in CLUSTER_DIRECTORY.glob("state/session-caches-v1/*") if path.is_dir()}


def wait_until(find_result):
    deadline = time.monotonic() + 120
    while not (result := find_result()):
        assert time.monotonic() < deadline, "timeout"
        time.sleep(0.01)
    return result


def run_lineal(*arguments):
    return subprocess.run([os.environ["LINEAL"], *arguments], check=True, capture_output=True).stdout


def get_status():
    return json.loads(run_lineal("cluster", "status", "--format=json", f"--directory={CLUSTER_DIRECTORY}"))


def sum_segment_bytes(worker, name_prefix):
    """The end of a complete segment has its name."""
    byte_count = 0
    for path in pathlib.Path(worker["data_directory"]).rglob("*"):
        with contextlib.suppress(FileNotFoundError, IsADirectoryError):
            content = path.read_bytes()
            if name_prefix.encode() in content[-(16 << 10):]:
                byte_count += len(content)
    return byte_count


def find_leader_pid():
    return next((entry["pid"] for entry in get_status()["coordinators"] if entry["role"] == "leader"), None)


class SessionTest(unittest.TestCase):
    def setUp(self):
        self.directory = pathlib.Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.earlier_tables = list_cache_tables()
        self.spark = self.create_session()

    def create_session(self):
        spark = SparkSession.builder.create()
        self.addCleanup(spark.stop)
        spark.conf.set("spark.sql.warehouse.dir", str(self.directory / "warehouse"))
        return spark

    def list_tables(self):
        return list_cache_tables() - self.earlier_tables

    def create_draws(self, row_count=100):
        return add_draw(self.spark.range(0, row_count, 1, 4))


class CacheTest(SessionTest):
    def test_derived_plans_and_views_read_the_cached_rows(self):
        source = self.spark.range(0, 100, 1, 4)
        frame = add_draw(source)
        frame.where("id >= 0").createTempView("earlier")
        schema = frame.schema
        frame.persist(StorageLevel.DISK_ONLY).createTempView("later")
        self.assertEqual((frame.schema, self.list_tables()), (schema, set()))
        rows = read_rows(self.spark.table("earlier"))

        for reader in [frame, frame.select(source.id, frame.draw), frame.union(frame).distinct(), self.spark.table("later"),
                       self.spark.sql("SELECT * FROM {frame}", frame=frame)]:
            self.assertEqual(read_rows(reader), rows)
        self.assertEqual((frame.schema, frame.storageLevel), (schema, StorageLevel.DISK_ONLY))
        self.assertTrue(self.spark.catalog.isCached("later"))
        self.assertNotEqual(read_rows(add_draw(source).cache()), rows)
        self.assertEqual(frame.unpersist().storageLevel, StorageLevel.NONE)
        self.assertNotEqual(read_rows(frame), rows)

    def test_keeps_types_names_order_and_hidden_keys(self):
        typed = self.spark.sql("""
            SELECT rand() AS a, 1Y AS a, NULL, array(2S), array(), map(1Y, named_struct('x', 1, 'x', INTERVAL '1.000001' SECOND)),
              INTERVAL '-3' DAY, X'00FF', 1.5F, 1.25BD, TIMESTAMP_NTZ '2026-01-02 03:04:05', current_timestamp()""")
        schema, expected = typed.schema, typed.collect()[0][1:-1]
        for kept in [typed.cache(), typed.checkpoint()]:
            self.assertEqual((kept.select("*").schema, kept.collect()[0][1:-1]), (schema, expected))
            self.assertEqual(kept.collect(), typed.collect())
        ordered = self.spark.range(0, 3000, 1, 4).orderBy(F.expr("rand()")).cache()
        self.assertEqual(ordered.limit(5).collect(), ordered.collect()[:5])
        self.assertEqual(ordered.localCheckpoint().collect(), ordered.collect())
        self.assertEqual([self.spark.range(count).select().cache().count() for count in [0, 7]], [0, 7])
        left, right = self.spark.range(2), self.spark.range(1)
        joined = left.join(right, "id", "left").cache()
        self.assertEqual(read_rows(joined.select(right.id)), [(0,), (None,)])

    def test_file_names_leave_the_rows_readable(self):
        path = self.directory / "orders.json"
        path.write_text('{"id":1}\n')
        for derive in [lambda frame: frame, lambda frame: frame.where("id > 0").select("id")]:
            with_names, without_names = [derive(self.spark.read.json(str(path))).cache() for _ in range(2)]
            self.assertEqual(read_rows(with_names.withColumn("file", F.input_file_name())), [(1, path.as_uri())])
            self.assertEqual([read_rows(with_names), read_rows(without_names)], [[(1,)]] * 2)
            self.assertEqual(read_rows(without_names.withColumn("_file", F.lit(2))), [(1, 2)])
            self.assertRaisesRegex(errors.PySparkException, "uncached", without_names.select(F.input_file_name()).collect)

    def test_concurrent_first_actions_agree(self):
        frame = self.create_draws(2_000_000).cache()
        with concurrent.futures.ThreadPoolExecutor(6) as pool:
            digests = set(pool.map(lambda _: frame.select(F.bit_xor(F.xxhash64("id", "draw"))).first(), range(6)))
        self.assertEqual((len(digests), len(self.list_tables())), (1, 1))

    def test_caches_by_name(self):
        self.spark.sql("CREATE TEMP VIEW numbers AS SELECT * FROM range(5)")
        self.spark.sql("CACHE TABLE kept AS SELECT id, rand() FROM numbers")
        self.assertEqual(len(self.list_tables()), 1)
        kept = self.spark.table("kept")
        self.assertEqual(read_rows(self.spark.sql("SELECT * FROM kept")), read_rows(kept))
        self.spark.sql("CREATE OR REPLACE TEMP VIEW numbers AS SELECT * FROM range(6)")
        rows = read_rows(kept)
        self.assertEqual((len(rows), read_rows(kept)), (6, rows))
        self.spark.sql("UNCACHE TABLE kept")
        self.assertNotEqual(read_rows(kept), rows)
        self.spark.catalog.cacheTable("kept")
        self.assertEqual(read_rows(kept), read_rows(kept))
        self.spark.sql("CREATE OR REPLACE TEMP VIEW kept AS SELECT 1")
        self.assertEqual((read_rows(kept), self.spark.catalog.isCached("kept")), ([(1,)], False))
        wait_until(lambda: not self.list_tables())

    def test_only_the_sessions_writes_and_refresh_discard_rows(self):
        other = self.create_session()
        self.spark.sql("CREATE TABLE source AS SELECT 1 AS id")
        table = self.spark.table("source").cache()
        frame = add_draw(table).cache()
        checkpoint = frame.checkpoint()
        rows = read_rows(frame)
        other.sql("INSERT INTO source VALUES 2")
        frame.write.saveAsTable("source2")
        self.assertEqual((read_rows(frame), table.count()), (rows, 1))

        # The statement must change the table's rows, and not the cached ones.
        self.spark.sql("UPDATE source SET id = id + 10")
        self.assertEqual(read_rows(frame.select("id")), [(11,), (12,)])
        first_snapshot = other.sql("SELECT snapshot_id FROM source.snapshots ORDER BY committed_at").first()[0]
        other.sql("INSERT INTO source VALUES 3")
        for statement, row_count in [
            ("REFRESH TABLE source", 3), ("DELETE FROM source WHERE id = 3", 2), ("TRUNCATE TABLE source", 0),
            (f"CALL system.rollback_to_snapshot('source', {first_snapshot})", 1),
        ]:
            self.spark.sql(statement)
            self.assertEqual(frame.count(), row_count, statement)
        self.spark.sql("DROP TABLE source")
        other.sql("CREATE TABLE source AS SELECT explode(array(5, 6)) AS id")
        self.assertEqual((frame.count(), self.spark.catalog.isCached("source")), (2, False))
        self.assertEqual(read_rows(checkpoint), rows)

    def test_a_write_or_refresh_of_a_directory_discards_rows(self):
        path = str(self.directory / "files")
        self.spark.range(3).write.parquet(path)
        frame = self.spark.read.parquet(path).cache()
        self.assertEqual(frame.count(), 3)
        self.spark.range(4).write.parquet(path, mode="overwrite")
        self.assertEqual(frame.count(), 4)
        self.create_session().range(5).write.parquet(path, mode="overwrite")
        self.assertEqual(frame.count(), 4)
        self.spark.catalog.refreshByPath(path)
        self.assertEqual(frame.count(), 5)

    def test_an_audit_does_not_divert_the_rows(self):
        self.spark.conf.set("spark.wap.branch", "audit")
        self.assertEqual(self.create_draws().cache().count(), 100)

    def test_a_failed_computation_is_tried_again(self):
        self.spark.sql("CREATE TABLE divisors AS SELECT 0 AS n")
        frame = self.spark.sql("SELECT 1 / n FROM divisors").cache()
        self.assertRaises(errors.ArithmeticException, frame.count)
        self.create_session().sql("UPDATE divisors SET n = 1")
        self.assertEqual(read_rows(frame), [(1.0,)])

    def test_lost_files_are_an_error(self):
        for pattern in ["data/**/*.parquet", "metadata/*.*"]:
            earlier_tables = self.list_tables()
            frame = self.create_draws().cache()
            frame.count()
            (table,) = self.list_tables() - earlier_tables
            for path in table.glob(pattern):
                path.unlink()
            self.assertRaisesRegex(errors.PySparkException, "INPUT_CHANGED", frame.collect)

    def test_deletes_files_when_nothing_reads_them(self):
        frame = self.create_draws().cache()
        checkpoint = frame.localCheckpoint(eager=False)
        checkpoint.createTempView("kept")
        rows = read_rows(frame)
        self.assertEqual(len(self.list_tables()), 2)
        frame.unpersist()
        del checkpoint
        wait_until(lambda: len(self.list_tables()) == 1)
        self.assertEqual(read_rows(self.spark.table("kept")), rows)
        self.spark.catalog.dropTempView("kept")
        wait_until(lambda: not self.list_tables())
        frame.cache().count()
        self.spark.stop()
        self.assertEqual(self.list_tables(), set())

    def test_a_dataframe_of_sql_keeps_its_checkpoints(self):
        checkpoints = [self.spark.range(day, day + 1).localCheckpoint() for day in range(3)]
        frames = [self.spark.sql("SELECT id FROM {input}", input=checkpoints[0])]
        for checkpoint in checkpoints[1:]:
            checkpoint.createOrReplaceTempView("input")
            frames.append(self.spark.sql("SELECT id FROM input"))
        self.spark.catalog.dropTempView("input")
        for checkpoint in checkpoints:
            # The garbage collection of a checkpoint sends this command asynchronously.
            self.spark.client.execute_command(RemoveRemoteCachedRelation(checkpoint._plan).command(self.spark.client))
        self.assertEqual([read_rows(frame) for frame in frames], [[(0,)], [(1,)], [(2,)]])

    def test_splits_are_disjoint_and_complete(self):
        rows = self.spark.range(0, 1000, 1, 4)
        shuffled = rows.orderBy(F.expr("rand()")).limit(1000)
        for frame, seed in [(shuffled, None), (shuffled, 42), (add_draw(rows).repartition(3, "draw"), 42), (rows, 42)]:
            first, second = frame.randomSplit([1.0, 3.0], seed)
            first_ids = [row.id for row in first.collect()]
            frame.cache()
            self.assertAlmostEqual(len(first_ids), 250, delta=100)
            self.assertEqual(sorted(first_ids + [row.id for row in second.collect()]), list(range(1000)))
        again = self.create_session().range(0, 1000, 1, 4).randomSplit([1.0, 3.0], 42)[0]
        self.assertEqual(read_rows(again), read_rows(first))

    def test_a_split_after_a_write_has_the_new_rows(self):
        self.spark.sql("CREATE TABLE source AS SELECT id FROM range(100)")
        self.spark.sql("CREATE TEMP VIEW numbers AS TABLE source")
        frame = add_draw(self.spark.table("numbers"))
        splits = []
        for change in [lambda: self.spark.sql("INSERT INTO source SELECT id FROM range(100, 200)"),
                       lambda: splits[-1][0].select("id").write.insertInto("source", overwrite=True),
                       lambda: self.spark.range(7).createOrReplaceTempView("numbers"), lambda: None]:
            splits.append(frame.randomSplit([1.0, 1.0, 1.0], 42))
            first_rows, expected_ids = read_rows(splits[-1][0]), read_rows(frame.select("id"))
            change()
            rows = [row for part in reversed(splits[-1]) for row in read_rows(part)]
            self.assertEqual(sorted(((row[0],) for row in rows), key=repr), expected_ids)
            self.assertEqual(read_rows(splits[-1][0]), first_rows)

    def test_a_write_without_a_client_discards_rows(self):
        self.spark.sql("CREATE TABLE source AS SELECT 0L AS id")
        other = self.create_session()
        url = f"{os.environ['SPARK_REMOTE']};session_id={self.spark.session_id}"
        for row_count, is_cached_first in [(1, False), (2, True)]:
            started_path, release_path = (self.directory / f"{name}-{row_count}" for name in ["started", "release"])
            if is_cached_first:
                self.assertEqual(self.spark.table("source").count(), row_count)
            with subprocess.Popen([sys.executable, "-c", BLOCKED_WRITE, url, started_path, release_path]) as writer:
                wait_until(lambda: started_path.exists() or writer.poll() is not None)
                writer.kill()
            # The server notices the lost connection at its next progress report.
            time.sleep(2.5)
            self.assertEqual(self.spark.table("source").cache().count(), row_count)
            release_path.touch()
            wait_until(lambda: other.table("source").count() > row_count)
            wait_until(lambda: self.spark.table("source").count() > row_count)

    def test_a_method_with_several_jobs_accepts_a_cached_input(self):
        frame = self.create_draws().where("draw < 0.5")
        self.assertRaisesRegex(errors.AnalysisException, "Cache the input first", frame.tail, 3)
        self.assertEqual(set(frame.cache().tail(100)), set(frame.collect()))


class FaultTest(SessionTest):
    """Needs two coordinators and two workers."""

    def request_json(self, path):
        token = os.environ["SPARK_REMOTE"].split("token=")[1]
        for url in self.urls:
            request = urllib.request.Request(url + path, headers={"Authorization": "Bearer " + token})
            with contextlib.suppress(OSError):
                return json.load(urllib.request.urlopen(request))
        return None

    def count_active_workers(self):
        return sum(worker["state"] == "ACTIVE" for worker in (self.request_json("/api/v1/cluster") or {}).get("workers", []))

    def add_barrier(self, frame, name):
        """Returns the same rows, whose last stage finishes no task until write_with_fault releases `name`."""
        blocked_path, release_path = self.directory / f"blocked-{name}", self.directory / f"release-{name}"

        @F.pandas_udf("double")
        def wait_for_release(draws):
            blocked_path.touch()
            while not release_path.exists():
                time.sleep(0.01)
            return draws

        return frame.withColumn("draw", wait_for_release("draw"))

    def find_started_job_id(self, is_cache_job):
        for job in self.request_json("/api/v1/jobs?limit=1") or []:
            if job["state"] == "RUNNING" and job["completed_task_count"] and (job["metadata"]["name"] == "cache") == is_cache_job:
                return job["job_id"]
        return None

    def write_with_fault(self, frame, name, is_cache_job, inject_fault, is_early):
        """
        Calls inject_fault with the pid of the worker that holds most of the job's output. An early fault follows the
        first task. Any other waits for the barrier `name`, and must lose a part of the blocked stage's input.
        """
        wait_until(lambda: self.count_active_workers() == 2)
        workers = get_status()["workers"]
        with concurrent.futures.ThreadPoolExecutor(1) as pool:
            result = pool.submit(frame.writeTo(name).create)
            try:
                job_id = wait_until(lambda: self.find_started_job_id(is_cache_job) or result.done() and self.fail(result.exception()))
                name_prefix = f"{job_id}-stage-"
                if not is_early:
                    wait_until(lambda: (self.directory / f"blocked-{name}").exists() or result.done())
                    job = wait_until(lambda: self.request_json("/api/v1/jobs/" + job_id))
                    self.assertEqual(job["state"], "RUNNING", job)
                    inputs = [stage for stage in job["stages"] if stage["id"] in job["stages"][-1]["input_stage_ids"]]
                    self.assertTrue(all(stage["end_seconds"] is not None for stage in inputs), "the barrier is not in the last stage")
                    name_prefix += f"{max(inputs, key=lambda stage: stage['task_count'])['id']}-"
                byte_count, pid = max((sum_segment_bytes(worker, name_prefix), worker["pid"]) for worker in workers)
                self.assertTrue(is_early or byte_count > 0)
                inject_fault(pid)
            finally:
                (self.directory / f"release-{name}").touch()
            result.result()
        report = wait_until(lambda: self.request_json("/api/v1/jobs/" + job_id))
        recovery_count = report["rollback_count"] + sum(stage["recomputed_task_count"] + stage["checkpoint_read_count"] for stage in report["stages"])
        self.assertTrue(is_early or recovery_count > 0, f"the kill during the write of {name} lost no needed output: {report}")

    def test_the_attribution_job_feeds_two_tables(self):
        self.urls = get_status()["url"].split(",")
        logs = self.directory / "logs"
        run_lineal("generate", "--clicks=300000", "--data=realistic", "--worker-cores=2", f"--output={logs}")
        names = ["clicks", "orders", "hot_visitors", "salts"]
        tables = [self.spark.read.parquet(str(logs / name)) for name in names]
        for name, table in zip(names, tables):
            table.createTempView(name)
        self.spark.conf.set("spark.lineal.scan.tasks", 64)
        self.run_round(tables, is_early=True)
        # Otherwise the surviving worker can have a copy of all that the last stage needs.
        self.spark.conf.set("spark.lineal.shuffle.prefetch", "never")
        self.spark.conf.set("spark.lineal.checkpoint.target", "store")
        self.run_round(tables, is_early=False)

    def run_round(self, tables, is_early):
        names = [("early_" if is_early else "late_") + name for name in ["first", "second", "third"]]
        result = attribution.attribute_clicks(*tables, F.expr("rand()"))
        result = self.add_barrier(add_draw(result), names[0]).cache()

        def kill_worker_and_leader(worker_pid):
            leader_pid = wait_until(find_leader_pid)
            for pid in [worker_pid, leader_pid]:
                os.kill(pid, signal.SIGKILL)

        self.write_with_fault(result, names[0], True, kill_worker_and_leader, is_early)
        self.write_with_fault(self.add_barrier(result.repartition(64), names[1]), names[1], False, kill_worker_and_leader, is_early)
        self.assertEqual(len(self.list_tables()), 1)

        def unpersist_rows(worker_pid):
            result.unpersist()
            self.assertEqual(len(self.list_tables()), 1)
            # The recomputed tasks read the files again.
            os.kill(worker_pid, signal.SIGKILL)

        # A checkpoint would replace the recomputation.
        self.spark.conf.set("spark.lineal.checkpoint", "never")
        self.write_with_fault(self.add_barrier(result.repartition(64), names[2]), names[2], False, unpersist_rows, is_early)
        self.spark.conf.unset("spark.lineal.checkpoint")
        wait_until(lambda: not self.list_tables())

        first = self.spark.table(names[0])
        first.createOrReplaceTempView("attributed_clicks")
        self.assertEqual(read_rows(self.spark.sql((EXAMPLES / "attribution_check.sql").read_text())), [(0, 1)])
        self.assertGreater(first.select("draw").distinct().count(), 200000)
        summary = [F.count("*"), F.bit_xor(F.xxhash64(*first.columns))]
        for name in names[1:]:
            self.assertEqual(self.spark.table(name).select(summary).first(), first.select(summary).first())


# The finalizers of PySpark can deadlock with several sessions.
gc.disable()
if __name__ == "__main__":
    unittest.main()
