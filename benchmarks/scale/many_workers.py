#!/usr/bin/env python3
"""Counts the shuffle requests and bytes of each stage of the main job, on many one-slot workers that share a few JVMs.

A VARIANT is NAME=HOME[,SETTING=VALUE ...], where HOME is a built checkout. Each round starts a new cluster for each variant,
and reports its last job. A JVM needs up to 4 file descriptors per pair of one of its workers and any other worker.
Exits with 1 on a wrong result.
"""
import collections
import re
import subprocess
import sys
import time
from pathlib import Path

import harness

# The launcher's options for the compiler and the collector.
JAVA_OPTIONS = ["-XX:+UseG1GC", "-XX:G1HeapRegionSize=1m", "-XX:FreqInlineSize=100", "-XX:InlineSmallCode=500", "-XX:+ExitOnOutOfMemoryError",
                "--enable-native-access=ALL-UNNAMED", "--sun-misc-unsafe-memory-access=allow", "-Djdk.virtualThreadScheduler.parallelism=8"]


def parse_options():
    parser = harness.create_parser(__doc__)
    parser.add_argument("variants", nargs="+", metavar="VARIANT")
    parser.add_argument("--workers", type=int, default=100)
    parser.add_argument("--processes", type=int, default=2)
    parser.add_argument("--process-heap", default="3g")
    parser.add_argument("--worker-mebibytes", type=int, default=128, help="the heap that each worker assumes to have")
    parser.add_argument("--clicks", type=int, default=4_000_000)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--jobs", type=int, default=2, help="per cluster; all but the last warm it")
    return parser.parse_args()


class GroupedCluster(harness.Cluster):
    def __init__(self, options, name, home):
        super().__init__(options, name, options.workers, 1, options.process_heap, launcher=str(home / "bin/lineal"))
        self.options, self.home = options, home

    def add_workers(self, count):
        for index in range(self.options.processes):
            self.workers.append(self.start_group(index, len(range(index, count, self.options.processes))))

    def start_group(self, index, worker_count):
        java = subprocess.check_output(["bin/tools", "java"], text=True).strip()
        return self.start_process("workers", [
            java, f"-Xmx{self.worker_heap}", *JAVA_OPTIONS, "-cp", self.home / "dist/lib/*", Path(__file__).resolve().with_name("WorkerGroup.java"),
            self.coordinators[0].control_port, self.directory / f"workers-{index}", worker_count, self.options.worker_mebibytes])

    def measure_cpu_seconds(self):
        """A report would count a JVM's time once for each of its workers."""
        return sum(sum(map(int, Path(f"/proc/{process.pid}/stat").read_text().rsplit(")")[1].split()[11:13])) for process in self.processes) / 100

    def read_traffic(self, job_id):
        """Returns the requests and the bytes that all workers served, by the id of the stage that wrote the data."""
        request_counts, byte_counts = collections.Counter(), collections.Counter()
        for process in self.workers:
            for stage_id, request_count, byte_count in re.findall(rf"Served job {job_id} stage (\d+): (\d+) requests, (\d+) bytes", process.log_path.read_text()):
                request_counts[int(stage_id)] += int(request_count)
                byte_counts[int(stage_id)] += int(byte_count)
        return request_counts, byte_counts


def run_variant(options, variant, data_directory):
    name, _, definition = variant.partition("=")
    home, *settings = definition.split(",")
    with GroupedCluster(options, name, Path(home).resolve()) as cluster:
        for index in range(options.jobs):
            start_cpu_seconds = cluster.measure_cpu_seconds()
            status = cluster.run_job(harness.get_attribution_sql(f"output{index}"), harness.get_input_tables(data_directory),
                                     {"checkpoint": "never"} | dict(setting.split("=", 1) for setting in settings), 900)
            cpu_seconds = cluster.measure_cpu_seconds() - start_cpu_seconds
            outcome = cluster.verify_attribution(status, f"output{index}", data_directory)
            if outcome != "verified":
                sys.exit(f"{name}: {outcome}")
        # Workers log their counts when they learn that the job has ended.
        time.sleep(1)
        request_counts, byte_counts = cluster.read_traffic(status["job_id"])
    print(f"{name}: {status['wall_seconds']:.1f} s, {cpu_seconds:.1f} CPU s, {request_counts.total()} requests, "
          f"{byte_counts.total() / 1e6:.0f} MB served, events {harness.count_events(status)}")
    for stage in status["stages"]:
        print(f"  stage {stage['id']:2} {stage['end_seconds'] - stage['start_seconds']:5.2f} s {stage['task_count']:6} tasks, "
              f"wrote {stage['output_bytes'] / 1e6:7.1f} MB, served {byte_counts[stage['id']] / 1e6:7.1f} MB in {request_counts[stage['id']]:7} requests")


def main():
    options = parse_options()
    data_directory = harness.generate_input(options.directory, options.clicks)
    for _ in range(options.rounds):
        for variant in options.variants:
            run_variant(options, variant, data_directory)


if __name__ == "__main__":
    main()
