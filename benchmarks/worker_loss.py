"""Time the main job on realistic data with default settings while 5% of the workers are lost once (P5).

Runs without a fault, with SIGKILL and with SIGSTOP alternate, alone and beside a second main job.
Every output is checked. The exit code is 1 if a run exceeds 2.5x its round's run without a fault.
"""
import argparse
import contextlib
import math
import os
import random
import signal
import sys
import tempfile
import time
from concurrent import futures
from pathlib import Path

import common
from preemption import MAX_SLOWDOWN

# A stopped worker is killed, and so replaced, only after the longest lease or after the jobs.
STOP_SECONDS = 30


def run_main_job(cluster: common.LocalCluster, args: argparse.Namespace, warehouse: Path) -> dict:
    options = [*common.get_table_options(args.data_directory), f"--warehouse={warehouse}", f"--coordinator={cluster.url}"]
    return common.run_job(common.MAIN_JOB, options, args.cores)


def inject_loss(cluster: common.LocalCluster, jobs: list[futures.Future], fault: signal.Signals, loss_count: int) -> None:
    pids = random.sample(cluster.list_worker_pids(), loss_count)
    try:
        for pid in pids:
            os.kill(pid, fault)
        futures.wait(jobs, STOP_SECONDS if fault == signal.SIGSTOP else 0)
    finally:
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)


def measure_seconds(cluster: common.LocalCluster, args: argparse.Namespace, job_count: int,
                    fault: signal.Signals | None = None, delay_seconds: float = 0) -> float:
    """Return the longest time of job_count concurrent jobs. A run that ends before its fault is repeated."""
    with (tempfile.TemporaryDirectory(dir=args.directory, ignore_cleanup_errors=True) as directory,
          futures.ThreadPoolExecutor() as executor):
        warehouses = [Path(tempfile.mkdtemp(dir=directory)) for _ in range(job_count)]
        jobs = [executor.submit(run_main_job, cluster, args, warehouse) for warehouse in warehouses]
        missed_fault = fault and futures.wait(jobs, delay_seconds, futures.FIRST_COMPLETED).done
        if fault and not missed_fault:
            inject_loss(cluster, jobs, fault, math.ceil(args.workers / 20))
        reports = [job.result() for job in jobs]
        for warehouse in warehouses:
            common.check_and_delete_output(args.data_directory, warehouse / "attributed_clicks")
    if missed_fault:
        return measure_seconds(cluster, args, job_count, fault, delay_seconds / 2)
    seconds = max(report["wall_seconds"] for report in reports)
    label = f"{fault.name} after {delay_seconds:.1f} s" if fault else "no fault"
    print(f"{job_count} jobs, {label}: {seconds:.1f} s, {sum(report['rollback_count'] for report in reports)} rollbacks, "
          f"load average {os.getloadavg()[0]:.0f}, verified")
    return seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, parents=[common.create_common_parser()])
    parser.add_argument("--workers", type=int, default=20)
    parser.add_argument("--worker-memory", default="1g")
    parser.set_defaults(clicks=common.REALISTIC_CLICK_COUNT)
    args = parser.parse_args()
    random.seed(args.seed)
    args.data_directory = common.prepare_realistic_data(args.directory, args.clicks, args.seed, args.seed, "string")
    options = ("--restart-delay=1s", f"--worker-memory={args.worker_memory}")
    slowdowns = {}
    with (tempfile.TemporaryDirectory(dir=args.directory) as directory,
          common.LocalCluster(Path(directory), args.workers, 1, args.cores, options) as cluster):
        print("Warm-up:", end=" ")
        measure_seconds(cluster, args, job_count=2)
        for job_count in [1, 2] * args.runs:
            base_seconds = measure_seconds(cluster, args, job_count)
            for fault in (signal.SIGSTOP, signal.SIGKILL):
                seconds = measure_seconds(cluster, args, job_count, fault, random.uniform(0.3, 0.8) * base_seconds)
                slowdowns.setdefault(f"{job_count} jobs, {fault.name}", []).append(seconds / base_seconds)
    for label, ratios in slowdowns.items():
        print(f"{label}: " + ", ".join(f"{ratio:.2f}x" for ratio in ratios))
    if max(map(max, slowdowns.values())) > MAX_SLOWDOWN:
        sys.exit(f"A run exceeded the {MAX_SLOWDOWN}x that P5 allows")


if __name__ == "__main__":
    main()
