"""Runs the main job with its input, checkpoints and output in a bucket that is sharded over several MinIO servers, through faults.

A scenario is FAULT@STAGE[+FAULT@STAGE...]. Each fault occurs once STAGE has completed a task. STAGE is an id, or one of
scan, draw (the nondeterministic stage), join (the next one) and last.
  workers   SIGKILL of all workers but one; new ones start at once
  leader    SIGKILL of the leader; a standby takes over
  pause     SIGSTOP of one server for --pause-seconds
  stop      SIGSTOP of one worker for as long
  delete    deletes one checkpoint object that has its second name
One server is stopped for most of the time during the draw, so that its checkpoints move to other servers.
Exits with 1 if a job fails, has a wrong result, rolls back without a deletion, or leaves a checkpoint or a file of a failed attempt.
"""
import random
import re
import shutil
import signal
import sys
import threading
import time

import pyarrow.fs

import harness
from slow_server import compute_server_index

CLEANUP_TIMEOUT_SECONDS = 120
# A resumed worker can finish its uploads after the first cleanup.
LATE_UPLOAD_SECONDS = 3
SCENARIOS = ["workers@scan", "workers@draw", "workers@join", "workers@last", "leader@join+workers@join", "leader@last",
             "pause@scan", "pause@draw", "pause@last+workers@last", "stop@last", "delete@join+workers@join"]


class ShardedCluster(harness.Cluster):
    coordinator_options = ("--checkpoint-directory", "s3://data/checkpoints")

    def __init__(self, options):
        super().__init__(options, "sharded-faults", options.workers, 1, "900m", "700m", coordinator_count=2, store="s3", launcher=options.launcher)
        self.server_count, self.resume_timers = options.servers, []

    def start_store(self):
        log_server = self.start_minio("minio", self.minio_port, ("lake", "state"))
        self.filesystem = log_server.filesystem
        self.servers = [self.start_minio(f"minio-{index}", self.allocate_port(), ("data",)) for index in range(self.server_count)]
        self.environment |= {"AWS_ENDPOINT_URL": log_server.url, "LINEAL_S3_ENDPOINTS": f"state={log_server.url};lake={log_server.url};data="
                             + ",".join(server.url for server in self.servers)}

    def get_filesystem(self, path):
        bucket, key = path.split("/", 1)
        return self.servers[compute_server_index(key, self.server_count)].filesystem if bucket == "data" else self.filesystem

    def upload_input(self, data_directory):
        for path in data_directory.glob("*/*.parquet"):
            target = f"data/input/{path.relative_to(data_directory)}"
            pyarrow.fs.copy_files(str(path), target, destination_filesystem=self.get_filesystem(target))

    def list_objects(self, prefix):
        """Reads the servers' directories, so it also works while one is stopped."""
        return {str(path.parent.relative_to(directory)) for directory in self.directory.glob("minio-*")
                for path in (directory / prefix).rglob("xl.meta")}

    def list_moved_checkpoints(self):
        return sorted(path for path in self.list_objects("data/checkpoints") if re.search(r"\.segment\.\d+$", path))


def find_stage(status, name):
    stages = status["stages"]
    draw = next(stage for stage in stages if stage["determinism"] != "DETERMINISTIC")
    stages_by_name = {"scan": max(stages[:stages.index(draw)], key=lambda stage: stage["cpu_seconds"]), "draw": draw,
                      "join": stages[stages.index(draw) + 1], "last": stages[-1]}
    return stages_by_name.get(name) or next(stage for stage in stages if stage["id"] == int(name))


def has_reached_stage(cluster, job_id, name):
    status = cluster.get_status(job_id)
    return status["state"] != "RUNNING" or (status["stages"] and find_stage(status, name)["completed_task_count"] > 0)


def throttle_server(server, is_finished):
    while not is_finished.is_set():
        server.send_signal(signal.SIGSTOP)
        time.sleep(0.1)
        server.send_signal(signal.SIGCONT)
        time.sleep(0.03)


def inject_fault(cluster, fault, options):
    if fault == "workers":
        victims = random.sample(cluster.workers, options.workers - 1)
        cluster.remove_workers(victims)
        cluster.add_workers(len(victims))
    elif fault == "leader":
        cluster.restart_coordinator(cluster.leader)
    elif fault in ("pause", "stop"):
        process = random.choice(cluster.servers[1:] if fault == "pause" else cluster.workers)
        process.send_signal(signal.SIGSTOP)
        timer = threading.Timer(options.pause_seconds, process.send_signal, [signal.SIGCONT])
        timer.start()
        cluster.resume_timers.append(timer)
    else:
        # PyArrow's deletion would create a directory marker, which is a stray file.
        shutil.rmtree(next(cluster.directory.glob(f"minio-*/{cluster.list_moved_checkpoints()[0]}")))


def list_stray_files(cluster, table):
    data_files = {path for path in cluster.list_objects(f"data/{table}") if ".parquet" in path}
    worker_files = {str(path) for worker in cluster.workers for path in worker.data_directory.rglob("*") if path.is_file() and path.name != "lock"}
    return cluster.list_objects("data/checkpoints") | worker_files | (data_files - set(cluster.list_data_files(table)))


def run_scenario(cluster, scenario, options, data_directory):
    """Returns whether it passed."""
    cluster.wait_for_workers(options.workers)
    table, moved_count, is_finished = f"attributed_{time.time_ns()}", 0, threading.Event()
    tables = harness.get_input_tables("s3://data/input") | {table: f"{cluster.warehouse}/{table}?data_directory=s3://data/{table}"}
    status = cluster.submit_job(harness.get_attribution_sql(table), tables, {"checkpoint.target": "store"})
    throttle = threading.Thread(target=throttle_server, args=(cluster.servers[0], is_finished), daemon=True)
    throttle.start()
    threading.Thread(target=lambda: (harness.wait_until(lambda: has_reached_stage(cluster, status["job_id"], "join"), 300), is_finished.set())).start()
    for fault, stage_name in (step.split("@") for step in scenario.split("+") if step):
        harness.wait_until(lambda: has_reached_stage(cluster, status["job_id"], stage_name), 300)
        moved_count = max(moved_count, len(cluster.list_moved_checkpoints()))
        inject_fault(cluster, fault, options)
    status = cluster.wait_for_job(status)
    for thread in [throttle, *cluster.resume_timers]:
        thread.join()
    if "stop" in scenario:
        time.sleep(LATE_UPLOAD_SECONDS)
    start_time = time.time()
    if status["state"] == "SUCCEEDED" and not harness.wait_until(lambda: not list_stray_files(cluster, table), CLEANUP_TIMEOUT_SECONDS, 0.5):
        outcome = f"STRAY FILES: {sorted(list_stray_files(cluster, table))[:5]}"
    else:
        outcome = f"clean after {time.time() - start_time:.0f} s, " + cluster.verify_attribution(status, table, data_directory)
    print(f"{scenario or 'no fault'}: {status['client_seconds']:.1f} s, {moved_count} moved checkpoints, {status['rollback_count']} rollbacks,",
          f"{sum(stage['recomputed_task_count'] for stage in status['stages'])} recomputed tasks, {outcome}, {harness.count_events(status)}")
    return outcome.endswith("verified") and (status["rollback_count"] == 0 or "delete" in scenario)


def main():
    parser = harness.create_parser(__doc__)
    parser.add_argument("scenarios", nargs="*", default=SCENARIOS)
    parser.add_argument("--clicks", type=int, default=3_000_000)
    parser.add_argument("--seed", type=int, default=77)
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--servers", type=int, default=3)
    parser.add_argument("--pause-seconds", type=float, default=20)
    parser.add_argument("--launcher", default=harness.LINEAL, help="the bin/lineal of another checkout")
    options = parser.parse_args()
    data_directory = harness.generate_input(options.directory, options.clicks, seed=options.seed)
    with ShardedCluster(options) as cluster:
        cluster.upload_input(data_directory)
        results = [run_scenario(cluster, scenario, options, data_directory) for scenario in ["", *options.scenarios]]
    sys.exit(not all(results))


if __name__ == "__main__":
    main()
