"""Time how long the main job stalls when its leader is killed or paused, and check each output."""
import argparse
import json
import os
import random
import re
import signal
import statistics
import sys
import tempfile
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import common

WORKER_COUNT = 4
POLL_SECONDS = 0.02


def fetch_text(url: str | urllib.request.Request) -> str:
    with urllib.request.urlopen(url, timeout=30) as response:
        return response.read().decode()


def wait_for_metric(url: str, name: str, is_reached) -> float:
    """Return the time at which is_reached first accepts the metric's value."""
    while not is_reached(float(re.search(rf"^lineal_{name} (\S+)", fetch_text(f"{url}/metrics"), re.M)[1])):
        time.sleep(POLL_SECONDS)
    return time.monotonic()


def measure_failover(data_directory: Path, signal_number: signal.Signals, core_count: int, kills_worker: bool) -> float:
    """Return the seconds from the signal until the new leader has logged a completed task."""
    with (tempfile.TemporaryDirectory(dir=data_directory.parent) as directory, ThreadPoolExecutor() as executor,
          common.LocalCluster(Path(directory), WORKER_COUNT, max(1, core_count // WORKER_COUNT), core_count,
                              ("--coordinators=2",)) as cluster):
        time.sleep(random.uniform(1, 2))  # Lets the leader see the standby, and varies the phase of their polls.
        request = urllib.request.Request(f"{cluster.url}/api/v1/cluster", headers=common.get_authorization_header(cluster.url))
        coordinators = json.loads(fetch_text(request))["coordinators"]
        standby, leader = sorted(coordinators, key=lambda coordinator: coordinator["leader"])
        options = [*common.get_table_options(data_directory), f"--warehouse={directory}/warehouse", f"--coordinator={cluster.url}"]
        job = executor.submit(common.run_job, common.MAIN_JOB, options, core_count)
        wait_for_metric(leader["url"], "tasks_accepted_total", lambda task_count: task_count > 20)
        os.kill(leader["pid"], signal_number)
        signal_time = time.monotonic()
        takeover_seconds = wait_for_metric(standby["url"], "leader_epoch", bool) - signal_time
        resume_seconds = wait_for_metric(standby["url"], "tasks_accepted_total", bool) - signal_time
        if signal_number == signal.SIGSTOP:
            os.kill(leader["pid"], signal.SIGCONT)
        if kills_worker:
            wait_for_metric(standby["url"], "tasks_accepted_total", lambda task_count: task_count > 100)
            if job.done():
                sys.exit("The job ended before a worker was killed; raise --clicks")
            os.kill(random.choice(cluster.list_worker_pids()), signal.SIGKILL)
        report = job.result()
        common.check_and_delete_output(data_directory, Path(directory) / "warehouse" / "attributed_clicks")
    recomputed_count = sum(stage["recomputed_task_count"] for stage in report["stages"])
    print(f"{signal_number.name}: takeover {takeover_seconds:.2f} s, work resumed {resume_seconds:.2f} s, "
          f"{recomputed_count} tasks recomputed, {report['rollback_count']} rollbacks")
    return resume_seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, parents=[common.create_common_parser()])
    parser.set_defaults(clicks=20_000_000, runs=5)
    parser.add_argument("--data", choices=["simple", "realistic"], default="simple")
    parser.add_argument("--kill-worker", action="store_true", help="also kill a worker once the new leader has accepted tasks")
    arguments = parser.parse_args()
    if arguments.data == "simple":
        data_directory = common.prepare_data(arguments.directory, arguments.clicks, arguments.seed)
    else:
        data_directory = common.prepare_realistic_data(arguments.directory, arguments.clicks, arguments.seed, arguments.seed, "string")
    for signal_number in (signal.SIGKILL, signal.SIGSTOP):
        seconds = [measure_failover(data_directory, signal_number, arguments.cores, arguments.kill_worker)
                   for _ in range(arguments.runs)]
        print(f"{signal_number.name}: median {statistics.median(seconds):.2f} s, maximum {max(seconds):.2f} s")


if __name__ == "__main__":
    main()
