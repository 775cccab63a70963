#!/usr/bin/env python3
"""Compacts one table of small files alternately with Lineal and with Spark, and checks the rows each time.

Both engines stay running, and use all cores of this process. The first round warms them up.
Spark needs $JAVA17_HOME, because its vectorized reader does not start on Java 25.
"""
import os
import subprocess
import sys
import time
from pathlib import Path

import harness

parser = harness.create_parser(__doc__)
parser.add_argument("--clicks", type=int, default=6_000_000)
parser.add_argument("--file-bytes", type=int, default=1 << 20, help="the size of the small files")
parser.add_argument("--rounds", type=int, default=4)
options = parser.parse_args()
CORE_COUNT = len(os.sched_getaffinity(0))
CALL = ("CALL system.rewrite_data_files(table => 'db.t', options => map('target-file-size-bytes', '134217728', "
        f"'max-concurrent-file-group-rewrites', '{2 * CORE_COUNT}'))")
SUMMARY = "SELECT count(*), sum(xxhash64(*) % 1000003) FROM db.t"


def run_lineal(cluster, sql, tables=None):
    status = cluster.run_job(sql, tables, timeout_seconds=1800)
    if status.get("state") != "SUCCEEDED":
        sys.exit(harness.describe_outcome(status))
    return cluster.fetch_rows(status)[0]


def run_spark(spark, sql):
    print(sql, file=spark.stdin, flush=True)
    return spark.stdout.readline().split()


def start_spark(cluster):
    java = Path(os.environ.get("JAVA17_HOME", "/usr/lib/jvm/java-17-openjdk-amd64")) / "bin/java"
    jars = subprocess.check_output(["bin/spark-jars", "iceberg"], text=True).strip()
    opens = [f"--add-opens=java.base/{package}=ALL-UNNAMED" for package in ("java.lang.invoke", "java.nio", "sun.nio.ch", "sun.util.calendar")]
    with open(cluster.log_directory / "spark.log", "w") as log:
        spark = subprocess.Popen([java, f"-Xmx{CORE_COUNT}g", "-XX:+UseParallelGC", *opens, "-Dio.netty.tryReflectionSetAccessible=true", "-cp", f"{jars}/*",
                                  Path("benchmarks/peers/SparkIcebergPeer.java").resolve(), cluster.warehouse, str(CORE_COUNT)],
                                 stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log, text=True, cwd=cluster.directory)
    cluster.processes.append(spark)
    return spark


def get_cpu_seconds(processes):
    fields = [Path(f"/proc/{process.pid}/stat").read_text().rsplit(")", 1)[1].split() for process in processes]
    return sum(int(values[11]) + int(values[12]) for values in fields) / os.sysconf("SC_CLK_TCK")


data_directory = harness.generate_input(options.directory, options.clicks)
with harness.Cluster(options, "compaction", 1, CORE_COUNT, f"{CORE_COUNT}g") as cluster:
    expected = run_lineal(cluster, f"""
        CREATE TABLE db.t PARTITIONED BY (days(click_ts)) TBLPROPERTIES ('write.target-file-size-bytes' = {options.file_bytes}) AS TABLE clicks;
        ALTER TABLE db.t CREATE TAG small; {SUMMARY}""", {"clicks": f"{data_directory}/clicks"})
    lineal_processes, spark = list(cluster.processes), start_spark(cluster)
    run_spark(spark, "SELECT 1")
    engines = {"lineal": (lambda: run_lineal(cluster, CALL), lineal_processes), "spark": (lambda: run_spark(spark, CALL), [spark])}
    for round_index in range(options.rounds):
        for name, (compact, processes) in engines.items():
            start_time, start_cpu_seconds = time.time(), get_cpu_seconds(processes)
            input_count, output_count, input_bytes, *_ = compact()
            seconds, cpu_seconds = time.time() - start_time, get_cpu_seconds(processes) - start_cpu_seconds
            output_bytes, = run_lineal(cluster, "SELECT sum(file_size_in_bytes) FROM db.t.files")
            print(f"round {round_index} {name}: {seconds:.1f} s, {cpu_seconds:.1f} CPU s; "
                  f"{input_count} files of {int(input_bytes) >> 20} MiB became {output_count} of {output_bytes >> 20} MiB")
            if run_lineal(cluster, SUMMARY) != expected:
                sys.exit(f"The rows differ after the compaction by {name}")
            run_lineal(cluster, "CALL system.set_current_snapshot(table => 'db.t', ref => 'small'); CALL system.expire_snapshots('db.t', now())")
