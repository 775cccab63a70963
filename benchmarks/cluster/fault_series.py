#!/usr/bin/env python3
"""Runs a fixed series of main jobs under faults on several machines, and verifies every output.

Every machine gets the same options and runs, and its own role. The driver submits the jobs. The
others start their Lineal process through node.sh, watch the job list, and inject their own part of
each run's faults. The environment is that of node.sh; BENCHMARK_NAME must be new for each series.

A run is a list of terms with commas between them, such as `link-10,silent,checkpoint=never`:

  none            no fault
  warm-up         reads --warm-up-input, and is not verified
  seeded          RAND(42) in place of RAND()
  KEY=VALUE       a job setting
  link-MEGABITS   one worker's link is limited, from the end of the salted stage
  stop            one worker is stopped for 0.9 s of every second, from then
  cut-in          peers cannot reach one worker, from then
  cut-out         one worker cannot reach its peers, from then
  disk            one worker's disk is limited to 2 MiB/s, from the start
  silent          5% of the workers fall silent every sixth of --base-seconds, and return empty
  leader          the leader is killed at two thirds of --base-seconds
"""

import argparse
import itertools
import json
import os
import pathlib
import random
import signal
import socket
import subprocess
import sys
import threading
import time
import urllib.request

import faults

DIRECTORY = pathlib.Path(__file__).parent
SERIES_NAME = os.environ["BENCHMARK_NAME"]
INPUT_TABLES = ("clicks", "orders", "hot_visitors", "salts")
OUTPUT_WAREHOUSE = "s3://data/fault-series"
ACTIVE_STATES = ("RUNNING", "COMMITTING")
OUTAGE_SECONDS = 15
TIMEOUT_FACTOR = 4


def call_api(options, path, body=None):
    """Retries until a leader answers. A standby's redirect of a POST is an error, so the other is tried."""
    for host in itertools.cycle(options.coordinators.split(",")):
        request = urllib.request.Request(f"http://{host}:7400/api/v1/{path}", body and json.dumps(body).encode(),
                                         {"Authorization": f"Bearer {os.environ['LINEAL_TOKEN']}"})
        try:
            with urllib.request.urlopen(request, timeout=20) as response:
                return json.load(response)
        except OSError as error:
            if getattr(error, "code", None) in (400, 401, 403):
                sys.exit(f"Request {path} was refused: {error.read().decode()}")
            time.sleep(0.2)


def create_node_command(options, *arguments):
    return [DIRECTORY / "node.sh", options.stores, options.coordinators, *arguments]


class WatchedJob:
    """A running job, as a machine that injects faults sees it."""

    def __init__(self, options, status):
        self.options, self.job_id = options, status["job_id"]
        self.start_time = status["submit_time_millis"] / 1000
        self.ended = threading.Event()
        threading.Thread(target=self.watch_state, daemon=True).start()

    def watch_state(self):
        while call_api(self.options, f"jobs/{self.job_id}?wait_millis=15000")["state"] in ACTIVE_STATES:
            pass
        self.ended.set()

    def wait_until_age(self, seconds):
        """Returns whether the job still runs."""
        return not self.ended.wait(max(0, self.start_time + seconds - time.time()))

    def wait_for_salted_stage(self):
        while not self.ended.wait(0.25):
            stages = call_api(self.options, f"jobs/{self.job_id}")["stages"]
            stage = next(stage for stage in stages if "salted_clicks" in stage["description"])
            if 0 < stage["task_count"] == stage["completed_task_count"]:
                return

    def log_fault(self, name):
        print(f"FAULT {self.job_id} {name} at {time.time() - self.start_time:.1f} s", flush=True)


def inject_gray_failure(options, job, name, worker):
    if name != "disk":
        job.wait_for_salted_stage()
    job.log_fault(name)
    if name == "stop":
        while not job.ended.wait(0.1):
            with faults.stop_process(worker):
                time.sleep(0.9)
        return
    if name == "disk":
        fault = faults.limit_disk(options.directory, 2 << 20)
    elif name == "cut-in":
        fault = faults.cut_inbound_connections()
    elif name == "cut-out":
        fault = faults.cut_outbound_connections()
    else:
        fault = faults.limit_link(options.interface, int(name.removeprefix("link-")))
    with fault:
        job.ended.wait()


def inject_worker_faults(options, job, terms, worker):
    """All workers shuffle their indexes with the job's id as the seed, and so agree on the victims."""
    indexes = random.Random(job.job_id).sample(range(options.worker_count), options.worker_count)
    position = indexes.index(options.worker_index)
    gray_failures = [term for term in terms if term in ("stop", "cut-in", "cut-out", "disk") or term.startswith("link-")]
    if position < len(gray_failures):
        inject_gray_failure(options, job, gray_failures[position], worker)
    elif "silent" in terms:
        victim_count = max(1, round(options.worker_count / 20))
        for position in itertools.count(position - len(gray_failures), options.worker_count - len(gray_failures)):
            if not job.wait_until_age((position // victim_count + 1) * options.base_seconds / 6):
                return
            job.log_fault("silent")
            with faults.silence_worker(worker):
                job.ended.wait(OUTAGE_SECONDS)


def inject_coordinator_faults(options, job, terms, coordinator):
    if "leader" not in terms:
        return
    # Reading the role before the kill keeps the standby from killing itself after its takeover.
    leader_url = next(entry["url"] for entry in call_api(options, "cluster")["coordinators"] if entry["leader"])
    if leader_url == f"http://{options.host}:7400" and job.wait_until_age(options.base_seconds * 2 / 3):
        job.log_fault("leader")
        coordinator.kill_process()
        time.sleep(OUTAGE_SECONDS)
        coordinator.start_process()


def run_node(options, arguments, inject_faults):
    process = faults.Process(create_node_command(options, *arguments))
    try:
        seen_job_ids = set()
        while True:
            time.sleep(2)
            for job in call_api(options, "jobs?limit=1"):
                if job["job_id"] not in seen_job_ids and job["description"].startswith("INSERT"):
                    seen_job_ids.add(job["job_id"])
                    status = call_api(options, f"jobs/{job['job_id']}")
                    if (key := status["submission_key"] or "").startswith(f"{SERIES_NAME}-"):
                        terms = options.runs[int(key.rsplit("-", 1)[1])].split(",")
                        inject_faults(options, WatchedJob(options, status), terms, process)
    finally:
        process.kill_process()


def run_job(options, request):
    status = call_api(options, "jobs", request)
    deadline = time.time() + TIMEOUT_FACTOR * options.base_seconds
    while status["state"] in ACTIVE_STATES:
        if time.time() > deadline:
            call_api(options, f"jobs/{status['job_id']}/cancel", {"reason": "timeout"})
        status = call_api(options, f"jobs/{status['job_id']}?wait_millis=2000")
    return status


def verify_output(options, index):
    expiration = subprocess.Popen(create_node_command(
        options, "lineal", "table", "expire", "attributed_clicks", f"--warehouse={OUTPUT_WAREHOUSE}", "--older-than=0s"),
        stdout=subprocess.DEVNULL)
    status = run_job(options, {"sql": (DIRECTORY / "summary.sql").read_text(), "warehouse": OUTPUT_WAREHOUSE,
                               "settings": {"checkpoint": "never"}, "submission_key": f"verify-{SERIES_NAME}-{index}"})
    expiration.wait()
    if status["state"] != "SUCCEEDED":
        return f"UNVERIFIED({status['error_code']})"
    summary = ",".join(map(str, call_api(options, f"jobs/{status['job_id']}/result")[0]))
    return "verified" if summary == options.expected else f"WRONG({summary})"


def run_driver(options):
    for index, run in enumerate(options.runs):
        terms = run.split(",")
        subprocess.run(create_node_command(options, "wait", str(options.worker_count)), check=True)
        sql = (DIRECTORY / "../../examples/attribution.sql").read_text()
        if "seeded" in terms:
            sql = sql.replace("RAND()", "RAND(42)")
        input_directory = options.warm_up_input if "warm-up" in terms else options.input
        status = run_job(options, {
            "sql": sql, "tables": {table: f"{input_directory}/{table}" for table in INPUT_TABLES},
            "warehouse": OUTPUT_WAREHOUSE + ("-warm-up" if "warm-up" in terms else ""),
            "settings": dict(term.split("=") for term in terms if "=" in term), "submission_key": f"{SERIES_NAME}-{index}"})
        pathlib.Path(options.directory, f"{SERIES_NAME}-{index}.json").write_text(json.dumps(status))
        print(SERIES_NAME, index, run, f"{status['wall_seconds']:.1f} s", f"rollbacks={status['rollback_count']}", end=" ", flush=True)
        if status["state"] != "SUCCEEDED":
            print(status["state"], status["error_code"], flush=True)
        else:
            print("unverified" if "warm-up" in terms else verify_output(options, index), flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("role", choices=("driver", "coordinator", "worker"))
    parser.add_argument("runs", nargs="+")
    parser.add_argument("--stores", required=True, help="STORE_HOSTS of node.sh")
    parser.add_argument("--coordinators", required=True, help="COORDINATOR_HOSTS of node.sh")
    parser.add_argument("--worker-count", type=int, required=True)
    parser.add_argument("--base-seconds", type=float, required=True,
                        help=f"the time without faults; a job is cancelled after {TIMEOUT_FACTOR} times as long")
    parser.add_argument("--directory", required=True, help="a worker's data, or the driver's reports")
    parser.add_argument("--host", default=socket.gethostname(), help="a coordinator's entry in --coordinators")
    parser.add_argument("--worker-index", type=int, help="from 0")
    parser.add_argument("--interface", default="eth0", help="the network device that a link fault limits")
    parser.add_argument("--input", help="the URI that `node.sh generate` wrote")
    parser.add_argument("--warm-up-input", help="the URI of a smaller input")
    parser.add_argument("--expected", help="the output of AttributionReference for --input")
    options = parser.parse_args()
    # An exception, unlike the default action, removes the faults and ends the Lineal process.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
    if options.role == "driver":
        run_driver(options)
    elif options.role == "coordinator":
        run_node(options, ("coordinator", options.host), inject_coordinator_faults)
    else:
        run_node(options, ("worker", options.directory, "1"), inject_worker_faults)


if __name__ == "__main__":
    main()
