"""Times a small query and toPandas on Lineal and on Spark's Connect server, alternately.

Usage: $(bin/tools pyspark) benchmarks/spark_connect.py --directory DIR [--spark-java-home JDK_17_OR_21]
"""

import argparse
import contextlib
import json
import os
import pathlib
import secrets
import socket
import statistics
import subprocess
import sys
import time

import numpy
import pyarrow
import pyarrow.parquet
import pyspark
from pyspark.sql import SparkSession

SMALL_ROW_COUNT = 10_000


def write_table(path, row_count, seed):
    random = numpy.random.default_rng(seed)
    countries = pyarrow.array([f"country-{index}" for index in range(200)])
    table = pyarrow.table({
        "id": numpy.arange(row_count),
        "user_id": random.integers(0, 1 << 40, row_count),
        "amount": random.random(row_count),
        "country": countries.take(random.zipf(1.5, row_count) % 200),
    })
    pyarrow.parquet.write_table(table, path, row_group_size=1 << 20)
    return int(table["user_id"].to_numpy().sum())


def start_lineal(stack, options, token):
    command = [options.lineal, "cluster"]
    directory = ["--directory", str(options.directory / "cluster")]
    stack.callback(subprocess.run, [*command, "stop", *directory], check=True)
    status = subprocess.check_output(
        [*command, "start", *directory, "--workers=1", "--worker-memory=2g", "--format=json"],
        env={**os.environ, "LINEAL_TOKEN": token})
    return json.loads(status)["connect_url"]


def start_spark(stack, options, token):
    with socket.create_server(("127.0.0.1", 0)) as probe:
        port = probe.getsockname()[1]
    environment = {**os.environ, "SPARK_LOCAL_IP": "127.0.0.1", "PYSPARK_PYTHON": sys.executable, "SPARK_CONNECT_AUTHENTICATE_TOKEN": token}
    environment.pop("SPARK_REMOTE", None)
    if options.spark_java_home:
        environment["JAVA_HOME"] = options.spark_java_home
    core_count = len(os.sched_getaffinity(0))
    properties = ["ui.enabled=false", "log.level=WARN", "driver.maxResultSize=0", "connect.grpc.binding.address=127.0.0.1",
                  f"connect.grpc.binding.port={port}", f"sql.shuffle.partitions={core_count}"]
    server = subprocess.Popen(
        [pathlib.Path(pyspark.__file__).parent / "bin/spark-submit", f"--master=local[{core_count}]", "--driver-memory=4g",
         *(f"--conf=spark.{entry}" for entry in properties),
         "--class=org.apache.spark.sql.connect.service.SparkConnectServer", "spark-internal"],
        cwd=options.directory, env=environment, stdout=subprocess.DEVNULL,
        stderr=stack.enter_context(open(options.directory / "spark.log", "w")))
    stack.callback(server.terminate)
    return f"sc://localhost:{port}"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=lambda text: pathlib.Path(text).resolve(), required=True)
    parser.add_argument("--lineal", default=str(pathlib.Path(__file__).resolve().parent.parent / "bin/lineal"))
    parser.add_argument("--spark-java-home")
    parser.add_argument("--rows", type=int, default=10_000_000)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    options.directory.mkdir(parents=True, exist_ok=True)
    token = secrets.token_hex(16)
    with contextlib.ExitStack() as stack:
        urls = {"spark": start_spark(stack, options, token), "lineal": start_lineal(stack, options, token)}
        paths = {name: str(options.directory / f"{name}.parquet") for name in ("small", "large")}
        small_sum = write_table(paths["small"], SMALL_ROW_COUNT, options.seed)
        large_sum = write_table(paths["large"], options.rows, options.seed)
        sessions = {name: SparkSession.builder.remote(f"{url}/;token={token}").create() for name, url in urls.items()}
        for session in sessions.values():
            stack.callback(session.stop)
            for name, path in paths.items():
                session.read.parquet(path).createTempView(name)

        def run_small_query(session, index):
            sql = f"SELECT country, sum(user_id) FROM small WHERE id > {-1 - index} GROUP BY country"
            return sum(row[1] for row in session.sql(sql).collect()) == small_sum

        def run_to_pandas(session, _):
            return int(session.sql("SELECT * FROM large").toPandas()["user_id"].sum()) == large_sum

        def run_to_arrow(session, _):
            return int(session.sql("SELECT * FROM large").toArrow()["user_id"].to_numpy().sum()) == large_sum

        for run, warm_up_count, run_count in [(run_small_query, 30, 30), (run_to_pandas, 1, 3), (run_to_arrow, 0, 3)]:
            seconds = {name: [] for name in sessions}
            for index in range(warm_up_count + run_count):
                for name, session in sessions.items():
                    start = time.perf_counter()
                    if not run(session, index):
                        sys.exit(f"{run.__name__} has a wrong result on {name}")
                    seconds[name].append(time.perf_counter() - start)
            for name, times in seconds.items():
                times = times[warm_up_count:]
                print(f"{run.__name__} {name}: median {statistics.median(times):.3f} s, {min(times):.3f} to {max(times):.3f}", flush=True)


if __name__ == "__main__":
    main()
