"""One session with one address, while its leaders are killed and paused."""

import contextlib
import json
import os
import pathlib
import signal
import subprocess
import time
import unittest
import urllib.request
import uuid

import numpy
from pyspark.sql import SparkSession
from pyspark.sql.connect import plan


def get_status():
    command = [os.environ["LINEAL"], "cluster", "status", "--format=json", "--directory", os.environ["CLUSTER_DIRECTORY"]]
    return json.loads(subprocess.check_output(command))


def get_leader_pid():
    return next(entry["pid"] for entry in get_status()["coordinators"] if entry["role"] == "leader")


def list_job_states():
    """Returns the state of each job by its id, or nothing while no leader answers."""
    headers = {"Authorization": "Bearer " + os.environ["SPARK_REMOTE"].split("token=")[1]}
    for url in get_status()["url"].split(","):
        with contextlib.suppress(OSError):
            jobs = json.load(urllib.request.urlopen(urllib.request.Request(url + "/api/v1/jobs", headers=headers), timeout=30))
            return {job["job_id"]: job["state"] for job in jobs}
    return {}


class FailoverTest(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.spark = SparkSession.builder.config("spark.sql.session.timeZone", "Asia/Tokyo").create()
        cls.spark.sql("CREATE NAMESPACE shop")
        cls.spark.sql("USE shop")
        cls.spark.sql("CREATE TEMP VIEW numbers AS SELECT id FROM range(1000)")

    def tearDown(self):
        sql = "SELECT count(*), string(timestamp_seconds(0)) FROM numbers"
        self.assertEqual(tuple(self.spark.sql(sql).collect()[0]), (1000, "1970-01-01 09:00:00"))
        self.assertEqual(self.spark.catalog.currentDatabase(), "shop")

    def count_rows(self, table):
        return self.spark.sql("SELECT count(*) FROM " + table).collect()[0][0]

    def test_writes_apply_once_through_a_leader_kill(self):
        # A client sends a request again if the leader dies before its first response.
        client = self.spark.client
        requests = []
        for sql in ["CREATE TABLE copied AS TABLE numbers", "INSERT INTO copied TABLE numbers", "CREATE TEMP VIEW copy AS TABLE copied"]:
            request = client._execute_plan_request_with_metadata(str(uuid.uuid4()))
            request.plan.command.CopyFrom(plan.SQL(sql).command(client))
            client._execute_and_fetch(request, {})
            requests.append(request)

        # The paused worker keeps the job running until the leader is dead.
        leader_pid, worker_pid = get_leader_pid(), get_status()["workers"][0]["pid"]
        killed_pids = []

        def kill_leader(stages, **_):
            if stages and not killed_pids:
                os.kill(leader_pid, signal.SIGKILL)
                os.kill(worker_pid, signal.SIGCONT)
                killed_pids.append(leader_pid)

        self.spark.registerProgressHandler(kill_leader)
        self.addCleanup(self.spark.clearProgressHandlers)
        os.kill(worker_pid, signal.SIGSTOP)
        self.spark.sql("INSERT INTO copied TABLE numbers")
        self.assertEqual(killed_pids, [leader_pid])
        self.assertEqual(self.count_rows("copied"), 3000)

        for request in requests:
            client._execute_and_fetch(request, {})
        self.assertEqual(self.count_rows("copy"), 3000)

    def test_the_next_leader_interrupts_a_write_that_waits_for_its_cache(self):
        client = self.spark.client
        request = client._execute_plan_request_with_metadata(str(uuid.uuid4()))
        writer = self.spark.range(3).cache().writeTo("interrupted")._write
        writer.mode = "create"
        request.plan.command.CopyFrom(writer.command(client))
        leader_pid, worker_pid = get_leader_pid(), get_status()["workers"][0]["pid"]
        os.kill(worker_pid, signal.SIGSTOP)
        try:
            call = client._stub.ExecutePlan(request, metadata=client._builder.metadata())
            records = pathlib.Path(os.environ["CLUSTER_DIRECTORY"], "state/sessions-v1")
            while subprocess.run(["grep", "-rqs", "--include=*.json", request.operation_id, records]).returncode != 0:
                self.assertFalse(call.done())
            os.kill(leader_pid, signal.SIGKILL)
            self.assertIn(request.operation_id, self.spark.interruptAll())
        finally:
            os.kill(worker_pid, signal.SIGCONT)
        self.assertRaisesRegex(Exception, "OPERATION_CANCELED", client._execute_and_fetch, request, {})
        self.assertFalse(self.spark.catalog.tableExists("interrupted"))

    def test_the_next_leader_cancels_the_cache_job_of_an_interrupted_tag(self):
        client = self.spark.client
        request = client._execute_plan_request_with_metadata(str(uuid.uuid4()))
        request.tags.append("report")
        request.plan.CopyFrom(self.spark.range(1 << 50).where("xxhash64(id) = 0").cache()._plan.to_proto(client))
        self.count_rows("numbers")
        leader_pid = get_leader_pid()
        call = client._stub.ExecutePlan(request, metadata=client._builder.metadata())
        while "RUNNING" not in list_job_states().values():
            self.assertFalse(call.done())
        os.kill(leader_pid, signal.SIGKILL)
        try:
            self.assertEqual(self.spark.interruptTag("report"), [request.operation_id])
            deadline = time.monotonic() + 60
            while not (states := list_job_states()) or "RUNNING" in states.values():
                self.assertLess(time.monotonic(), deadline, "the cache job is not cancelled")
        finally:
            self.spark.interruptAll()

    def test_result_resumes_after_a_leader_kill(self):
        self.check_resumption(signal.SIGKILL)

    def test_result_resumes_after_a_leader_pause(self):
        os.kill(self.check_resumption(signal.SIGSTOP), signal.SIGCONT)

    def check_resumption(self, fault_signal):
        """The query is random, so a second run would repeat some ids and omit others."""
        row_count = 2_000_000
        client = self.spark.client
        frame = self.spark.sql(f"SELECT id, repeat('x', 50) FROM range({row_count}) ORDER BY rand()")
        reattach, response_ids = client._stub.ReattachExecute, []

        def record_reattach(request, **options):
            response_ids.append(request.last_response_id)
            return reattach(request, **options)

        client._stub.ReattachExecute = record_reattach
        self.addCleanup(setattr, client._stub, "ReattachExecute", reattach)
        leader_pid = get_leader_pid()
        chunks = []
        for part in client.to_table_as_iterator(frame._plan.to_proto(client), {}):
            if hasattr(part, "num_rows"):
                if not chunks:
                    os.kill(leader_pid, fault_signal)
                chunks.append(part.column(0).to_numpy())
        self.assertTrue(0 < int(response_ids[0].split("/")[1]) < row_count, response_ids)
        self.assertTrue(numpy.array_equal(numpy.sort(numpy.concatenate(chunks)), numpy.arange(row_count)))
        return leader_pid


unittest.main()
