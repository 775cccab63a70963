"""Times the main job as SQL and as a DataFrame program, alternately on one running cluster, and verifies each output.

Usage: $(bin/tools pyspark) benchmarks/dataframe_job.py INPUT_DIRECTORY, which `benchmarks/run main_job --prepare-only` prints
A time is the client's, and includes building and analyzing the plan.
"""

import argparse
import contextlib
import json
import os
import pathlib
import runpy
import secrets
import statistics
import subprocess
import tempfile
import time

from pyspark.sql import SparkSession
from pyspark.sql import functions as F

HOME = pathlib.Path(__file__).resolve().parent.parent
TABLES = ("clicks", "orders", "hot_visitors", "salts")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("input_directory", type=lambda text: pathlib.Path(text).resolve())
    parser.add_argument("--runs", type=int, default=3)
    options = parser.parse_args()
    attribute_clicks = runpy.run_path(str(HOME / "examples/attribution.py"))["attribute_clicks"]
    sql = (HOME / "examples/attribution.sql").read_text().replace("INSERT OVERWRITE attributed_clicks", "CREATE OR REPLACE TABLE attributed_clicks AS")
    core_count, token = len(os.sched_getaffinity(0)), secrets.token_hex(16)
    worker_cores = min(4, core_count)
    with contextlib.ExitStack() as stack:
        directory = pathlib.Path(stack.enter_context(tempfile.TemporaryDirectory(dir=options.input_directory.parent)))
        command, directory_option = [HOME / "bin/lineal", "cluster"], f"--directory={directory}/cluster"
        status = subprocess.check_output(
            [*command, "start", directory_option, f"--warehouse={directory}/warehouse", f"--workers={core_count // worker_cores}",
             f"--worker-cores={worker_cores}", f"--worker-memory={2 * worker_cores}g", "--format=json"], env=os.environ | {"LINEAL_TOKEN": token})
        stack.callback(subprocess.run, [*command, "stop", directory_option], check=True)
        session = SparkSession.builder.remote(f"{json.loads(status)['connect_url']}/;token={token}").create()
        stack.callback(session.stop)
        for name in TABLES:
            session.read.parquet(str(options.input_directory / name)).createTempView(name)

        def run_dataframe(draw):
            tables = [session.read.parquet(str(options.input_directory / name)) for name in TABLES]
            attribute_clicks(*tables, draw).writeTo("attributed_clicks").createOrReplace()

        programs = {"sql": lambda: session.sql(sql).collect(), "dataframe": lambda: run_dataframe(F.rand()),
                    "dataframe, unseeded": lambda: run_dataframe(F.expr("rand()"))}
        seconds = {name: [] for name in programs}
        for _ in range(options.runs + 1):
            for name, run in programs.items():
                start = time.perf_counter()
                run()
                seconds[name].append(time.perf_counter() - start)
                output_directory = directory / "warehouse/attributed_clicks"
                subprocess.run([HOME / "benchmarks/run", "attribution", "check", options.input_directory, output_directory],
                               check=True, stdout=subprocess.DEVNULL)
                for path in output_directory.rglob("*.parquet"):
                    path.unlink()
                session.sql("DROP TABLE attributed_clicks").collect()
    for name, (_, *times) in seconds.items():
        ratios = [value / base for value, base in zip(times, seconds["sql"][1:])]
        print(f"{name}: {[round(value, 2) for value in times]} s, verified; over sql {statistics.median(ratios):.2f} ({min(ratios):.2f} to {max(ratios):.2f})")


if __name__ == "__main__":
    main()
