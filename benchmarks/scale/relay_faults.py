#!/usr/bin/env python3
"""Runs the main job on enough workers for automatic relays, with one fault per job, and verifies every output.

A fault starts at the first finished task of a stage, and hits all workers of one JVM. Each of them is a source, an owner and a relay.
Exits with 1 on a wrong result, a failed job, or a prefetch file that stays open.
"""
import contextlib
import os
import resource
import signal
import sys
import threading
import time
from pathlib import Path

import harness
import many_workers

FAULTS = ("none", "kill", "pause", "short-pause", "damage", "quota", "failover", "kill-and-failover", "delete-checkpoints-and-kill")


def parse_options():
    parser = harness.create_parser(__doc__)
    parser.add_argument("cases", nargs="+", metavar="FAULT@STAGE[,SETTING=VALUE ...]", help=f"FAULT is one of {', '.join(FAULTS)}")
    parser.add_argument("--workers", type=int, default=48)
    parser.add_argument("--processes", type=int, default=6)
    parser.add_argument("--process-heap", default="1g")
    parser.add_argument("--worker-mebibytes", type=int, default=128, help="the heap that each worker assumes to have")
    parser.add_argument("--clicks", type=int, default=1_500_000)
    return parser.parse_args()


def list_open_files(process, name_part):
    """Returns paths under /proc, because the file of a prefetch is unlinked."""
    paths = []
    for path in Path(f"/proc/{process.pid}/fd").iterdir():
        with contextlib.suppress(OSError):
            if name_part in os.readlink(path):
                paths.append(path)
    return paths


def damage_files(process, stop_event):
    """Overwrites bytes of the prefetch files of process until stop_event is set."""
    while not stop_event.wait(0.05):
        for path in list_open_files(process, ".prefetched"):
            with contextlib.suppress(OSError), open(path, "r+b") as file:
                for offset in range(100, os.fstat(file.fileno()).st_size - 8, 20_000):
                    os.pwrite(file.fileno(), os.urandom(8), offset)
                    process.damage_count += 1


def start_fault(cluster, fault, process, stop_event):
    if "delete-checkpoints" in fault:
        for path in Path(cluster.state).rglob("*.segment"):
            path.unlink(missing_ok=True)
    if fault == "quota":
        resource.prlimit(process.pid, resource.RLIMIT_FSIZE, (100_000, resource.RLIM_INFINITY))
    if "kill" in fault:
        process.kill()
        process.wait()
        cluster.workers[cluster.workers.index(process)] = cluster.start_group(len(cluster.processes), cluster.options.workers // cluster.options.processes)
    if "failover" in fault:
        cluster.restart_coordinator(cluster.coordinators[0])
    if "pause" in fault:
        process.send_signal(signal.SIGSTOP)
        threading.Thread(target=lambda: (stop_event.wait(5 if fault == "short-pause" else None), process.send_signal(signal.SIGCONT)), daemon=True).start()
    if fault == "damage":
        threading.Thread(target=damage_files, args=(process, stop_event), daemon=True).start()


def run_case(cluster, index, case, data_directory):
    definition, *settings = case.split(",")
    fault, _, stage_id = definition.partition("@")
    assert fault in FAULTS, f"Unknown fault={fault}"
    cluster.wait_for_workers(cluster.options.workers)
    status = cluster.submit_job(harness.get_attribution_sql(f"output{index}"), harness.get_input_tables(data_directory),
                                dict(setting.split("=", 1) for setting in settings))
    assert harness.wait_until(lambda: any(stage["id"] == int(stage_id) and stage["completed_task_count"]
                                          for stage in cluster.get_status(status["job_id"])["stages"]), 120, 0.03), f"Stage {stage_id} finished no task"
    process, stop_event = cluster.workers[index % len(cluster.workers)], threading.Event()
    process.damage_count = 0
    start_fault(cluster, fault, process, stop_event)
    status = cluster.wait_for_job(status, 240)
    stop_event.set()
    if fault == "quota":
        resource.prlimit(process.pid, resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY, resource.RLIM_INFINITY))
    outcome = cluster.verify_attribution(status, f"output{index}", data_directory)
    if not harness.wait_until(lambda: not any(list_open_files(worker, ".prefetched") for worker in cluster.workers), 30):
        outcome += ", but a prefetch file stays open"
    time.sleep(1)
    request_counts, _ = cluster.read_traffic(status["job_id"])
    print(f"{case}: {outcome}, {status['client_seconds']:.1f} s, {status.get('rollback_count')} rollbacks, {process.damage_count} damaged ranges, "
          f"{request_counts.total()} requests {dict(sorted(request_counts.items()))}, events {harness.count_events(status)}")
    return outcome == "verified"


def main():
    options = parse_options()
    data_directory = harness.generate_input(options.directory, options.clicks)
    with many_workers.GroupedCluster(options, "relay-faults", Path.cwd()) as cluster:
        results = [run_case(cluster, index, case, data_directory) for index, case in enumerate(options.cases)]
    sys.exit(0 if all(results) else 1)


if __name__ == "__main__":
    main()
