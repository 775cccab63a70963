"""Measures the main job while a large share of the workers is lost at once, and verifies each result.

A scenario is MODE:PERCENT:STAGE, and its fault occurs when half of the tasks of STAGE are complete. STAGE is a stage id, or
"each" for the nondeterministic stages and those with at least 5% of all stages' CPU time. New workers start at once.
  kill      SIGKILL
  stop      SIGSTOP, so that connections stay open
  notice    SIGTERM, and SIGKILL after --notice-seconds
Every job has a new leader, which has observed no loss. Two runs without faults precede each scenario, and the second is the base of its ratios.
Exits with 1 if a job fails, rolls back, has a wrong result, leaves a file of a failed attempt, or exceeds --max-ratio.
"""
import random
import signal
import sys
import time
from pathlib import Path

import harness

SIGNALS = {"kill": signal.SIGKILL, "stop": signal.SIGSTOP, "notice": signal.SIGTERM}
CLEANUP_TIMEOUT_SECONDS = 600

parser = harness.create_parser(__doc__)
parser.add_argument("scenarios", nargs="*", default=[f"{mode}:{percent}:each" for mode in SIGNALS for percent in (30, 60)])
parser.add_argument("--clicks", type=int, default=16_000_000)
parser.add_argument("--seed", type=int, default=77)
parser.add_argument("--workers", type=int, default=10)
parser.add_argument("--store", choices=["file", "s3"], default="file", help="s3 is MinIO behind s3_proxy.py")
parser.add_argument("--store-bytes-per-second", type=float, default=0, help="the total bandwidth with --store s3")
parser.add_argument("--notice-seconds", type=float, default=2)
parser.add_argument("--max-ratio", type=float, default=2.0)
parser.add_argument("--launcher", default=harness.LINEAL, help="the bin/lineal of another checkout")
options = parser.parse_args()
data_directory = harness.generate_input(options.directory, options.clicks, seed=options.seed)


def has_reached_stage(cluster, job_id, stage_id):
    status = cluster.get_status(job_id)
    stage = next(stage for stage in status["stages"] if stage["id"] == stage_id)
    return status["state"] != "RUNNING" or stage["completed_task_count"] * 2 >= stage["task_count"]


def inject_fault(cluster, mode, victims):
    for process in victims:
        process.send_signal(SIGNALS[mode])
    cluster.add_workers(len(victims))
    if mode == "notice":
        harness.wait_until(lambda: all(process.poll() is not None for process in victims), options.notice_seconds)
        for process in victims:
            process.kill()


def list_stray_files(cluster, job_id, table):
    """Returns the job's files on live workers and in the checkpoint directory, and the data files that its table does not name."""
    def list_files(directory):
        selector = harness.pyarrow.fs.FileSelector(harness.strip_scheme(directory), recursive=True, allow_not_found=True)
        return {info.path for info in cluster.filesystem.get_file_info(selector) if info.is_file}

    worker_files = {str(path) for process in cluster.workers for path in Path(process.data_directory).rglob("*") if path.is_file() and path.name != "lock"}
    checkpoints = {path for path in list_files(f"{cluster.state}/checkpoints") if job_id in path}
    data_files = {path for path in list_files(f"{cluster.warehouse}/{table}") if ".parquet" in path}
    return worker_files | checkpoints | (data_files - set(cluster.list_data_files(table)))


def run_job(cluster, mode=None, percent=0, stage_id=0):
    cluster.restart_coordinator(cluster.coordinators[0])
    cluster.wait_for_workers(options.workers)
    table, victims = f"attributed_{time.time_ns()}", random.sample(cluster.workers, options.workers * percent // 100)
    status = cluster.submit_job(harness.get_attribution_sql(table), harness.get_input_tables("s3://input" if options.store == "s3" else data_directory))
    if mode:
        harness.wait_until(lambda: has_reached_stage(cluster, status["job_id"], stage_id), 300)
        inject_fault(cluster, mode, victims)
    status = cluster.wait_for_job(status)
    cluster.remove_workers(victims)
    if status["state"] == "SUCCEEDED":
        start_time = time.time()
        if not harness.wait_until(lambda: not list_stray_files(cluster, status["job_id"], table), CLEANUP_TIMEOUT_SECONDS, 0.5):
            return status | {"outcome": f"STRAY FILES: {sorted(list_stray_files(cluster, status['job_id'], table))[:5]}"}
        status["cleanup_seconds"] = time.time() - start_time
    return status | {"outcome": cluster.verify_attribution(status, table, data_directory)}


def describe_run(status):
    return (f"{status['wall_seconds']:.1f} s, {status['cpu_seconds']:.0f} CPU s, {status['rollback_count']} rollbacks, "
            f"{sum(stage['recomputed_task_count'] for stage in status['stages'])} recomputed tasks, {status['outcome']}, "
            f"clean after {status.get('cleanup_seconds', float('nan')):.0f} s")


def list_stage_ids(status, stage_name):
    # The job's cpu_seconds also has the workers' other threads, which can be half of it.
    total_cpu_seconds = sum(stage["cpu_seconds"] for stage in status["stages"])
    return [int(stage_name)] if stage_name != "each" else [
        stage["id"] for stage in status["stages"] if stage["determinism"] != "DETERMINISTIC" or stage["cpu_seconds"] >= 0.05 * total_cpu_seconds]


failure_count = 0
with harness.Cluster(options, "mass-loss", options.workers, 1, "900m", store=options.store, directory_bucket=data_directory,
                     launcher=options.launcher) as cluster:
    if options.store == "s3":
        cluster.configure_proxy(harness.S3_LIKE | {"total_bytes_per_second": options.store_bytes_per_second})
    for mode, percent, stage_name in (scenario.split(":") for scenario in options.scenarios):
        # The first job compiles the code of the workers that the previous scenario started.
        warm_up, base = run_job(cluster), run_job(cluster)
        print(f"warm-up: {describe_run(warm_up)}\nno fault: {describe_run(base)}")
        failure_count += sum(status["outcome"] != "verified" for status in (warm_up, base))
        for stage_id in list_stage_ids(base, stage_name):
            status = run_job(cluster, mode, int(percent), stage_id)
            ratio = status["wall_seconds"] / base["wall_seconds"]
            print(f"  {mode} {percent}% in stage {stage_id}: ratio {ratio:.2f}, {describe_run(status)}")
            failure_count += status["outcome"] != "verified" or status["rollback_count"] > 0 or ratio > options.max_ratio
sys.exit(failure_count > 0)
