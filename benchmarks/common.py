"""Shared parts of the benchmark scripts: paths, input data and checked runs of the main job."""
import argparse
import contextlib
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import urllib.parse
from collections.abc import Callable
from pathlib import Path

import attribution
import realistic_logs

HOME = Path(__file__).resolve().parent.parent
LINEAL = HOME / "bin" / "lineal"
MAIN_JOB = HOME / "examples" / "attribution.sql"
INPUT_TABLES = ["clicks", "orders", "hot_visitors", "salts"]
# Either default is a few GB of Parquet.
SIMPLE_CLICK_COUNT, REALISTIC_CLICK_COUNT = 100_000_000, 26_000_000


def create_common_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(add_help=False)
    parser.add_argument("--clicks", type=int, default=SIMPLE_CLICK_COUNT)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--cores", type=int, default=min(16, len(os.sched_getaffinity(0))))
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--directory", type=Path, default=Path(tempfile.gettempdir()) / "lineal-benchmarks",
                        help="keeps the generated input between invocations")
    return parser


def prepare_data(directory: Path, click_count: int, seed: int) -> Path:
    """Return the directory of simple input for click_count and seed, generating it and its reference once."""
    data_directory = directory / f"clicks-{click_count}-seed-{seed}"
    if not (data_directory / attribution.SUMMARY_FILE).exists():
        attribution.generate_data(data_directory, click_count, seed, file_count=16)
        attribution.get_expected_summary(data_directory)
    return data_directory


def prepare_realistic_data(directory: Path, click_count: int, seed: int, variant: int, id_type: str) -> Path:
    """Return the directory of realistic input for the arguments, generating it and its reference once."""
    data_directory = directory / f"realistic-{click_count}-seed-{seed}-variant-{variant}-{id_type}"
    if not (data_directory / attribution.SUMMARY_FILE).exists():
        parameters = realistic_logs.Parameters(data_directory, click_count, seed, variant, id_type)
        realistic_logs.generate_data(parameters, realistic_logs.FILE_COUNT)
        attribution.get_expected_summary(data_directory)
    return data_directory


def pin_command(command: list, core_count: int) -> list[str]:
    """Restrict command to the first core_count cores that this process may use."""
    cores = sorted(os.sched_getaffinity(0))[:core_count]
    return ["taskset", "-c", ",".join(map(str, cores)), *map(str, command)]


def get_table_options(location: Path | str, tables: list[str] = INPUT_TABLES) -> list[str]:
    return [f"--table={table}={location}/{table}" for table in tables]


def run_job(sql_file: Path, options: list, core_count: int, lineal: Path = LINEAL) -> dict:
    """Run a job that must succeed, and return its report."""
    with tempfile.NamedTemporaryFile(suffix=".json") as report:
        command = pin_command([lineal, "run", sql_file, f"--report={report.name}", *options], core_count)
        result = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        if result.returncode:
            sys.exit(f"{sql_file.name} exited with code {result.returncode}:\n{result.stdout[-4000:]}")
        return json.loads(Path(report.name).read_text())


def check_and_delete_output(data_directory: Path, output_directory: Path) -> int:
    """Exit if the main job's output differs from the reference; else delete it and return its size."""
    if differences := attribution.check_output(data_directory, output_directory):
        sys.exit(f"{output_directory} differs from the reference: {differences}")
    byte_count = sum(path.stat().st_size for path in output_directory.rglob("*.parquet"))
    shutil.rmtree(output_directory, ignore_errors=True)  # The job's cleanup may be removing empty directories too.
    return byte_count


def get_authorization_header(url: str) -> dict[str, str]:
    """Return the header with the token that a local coordinator saved for url."""
    state_home = Path(os.environ.get("XDG_STATE_HOME") or Path.home() / ".local/state")
    token = json.loads((state_home / "lineal" / urllib.parse.quote_plus(url)).read_text())["token"]
    return {"Authorization": f"Bearer {token}"}


class LocalCluster:
    """A cluster of processes on the first core_count cores, stopped at the end of a with statement.

    Its JVMs are fresh unless warm_up is set, like those of the peers and of replacement workers.
    """

    def __init__(self, directory: Path, worker_count: int, worker_cores: int, core_count: int, options: tuple = (),
                 warm_up: bool = False, lineal: Path = LINEAL):
        self.lineal = lineal
        self.directory = directory
        self.directory_option = f"--directory={directory}"
        command = [lineal, "cluster", "start", self.directory_option, f"--workers={worker_count}",
                   f"--worker-cores={worker_cores}", "--format=json", *options, *([] if warm_up else ["--no-warm-up"])]
        self.url = json.loads(subprocess.check_output(pin_command(command, core_count)))["url"]

    def list_worker_pids(self) -> list[int]:
        # `cluster status` would start a JVM on the cores of the job that is being timed.
        pids = [worker["pid"] for worker in json.loads((self.directory / "cluster.json").read_text())["workers"]]
        return [pid for pid in pids if Path(f"/proc/{pid}").exists()]

    def __enter__(self):
        return self

    def __exit__(self, *_):
        subprocess.run([self.lineal, "cluster", "stop", self.directory_option], check=True)


class KillSchedule:
    """Sends SIGKILL to kill_count random workers every interval_seconds (None: never), from a random phase."""

    def __init__(self, cluster: LocalCluster, interval_seconds: float | None, kill_count: int,
                 before_kill: Callable[[int], None] = lambda pid: None):
        self.cluster, self.interval_seconds, self.kill_count = cluster, interval_seconds, kill_count
        self.before_kill = before_kill
        self.killed_count = 0
        self.stopped = threading.Event()
        self.thread = threading.Thread(target=self.kill_workers)

    def kill_workers(self) -> None:
        if self.interval_seconds is None:
            return
        kill_time = time.monotonic() + random.uniform(0, self.interval_seconds)
        while not self.stopped.wait(max(0, kill_time - time.monotonic())):
            pids = self.cluster.list_worker_pids()
            for pid in random.sample(pids, min(self.kill_count, len(pids))):
                self.before_kill(pid)
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, signal.SIGKILL)
                    self.killed_count += 1
            kill_time += self.interval_seconds

    def __enter__(self):
        self.thread.start()
        return self

    def __exit__(self, *_):
        self.stopped.set()
        self.thread.join()
