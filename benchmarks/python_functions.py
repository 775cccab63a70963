"""Times Python functions on Lineal and on Spark's Connect server, alternately, and compares their results.

Usage: $(bin/tools pyspark) benchmarks/python_functions.py --directory DIR [--spark-java-home JDK_17_OR_21]
"""

import argparse
import contextlib
import os
import pathlib
import re
import secrets
import statistics
import sys
import time
from typing import Iterator

import pandas as pd
from pyspark.sql import SparkSession
from pyspark.sql import functions as F
from spark_connect import start_lineal, start_spark, write_table

SMALL_ROW_COUNT = 10_000


def create_cases():
    """Returns, by name, what maps the input to a DataFrame with the integer column `value`."""

    def reduce_batches(batches: Iterator[pd.Series]) -> Iterator[pd.Series]:
        return (batch % 1000 for batch in batches)

    def sum_values(values: pd.Series) -> int:
        return (values % 1000).sum()

    def center_group(group):
        return pd.DataFrame({"value": (group.user_id - group.user_id.min()) % 1000})

    def map_frames(batches):
        return (batch.assign(value=batch.user_id % 1000)[["value", "country"]] for batch in batches)

    def map_batches(batches):
        return (batch.select(["id", "country"]).rename_columns(["value", "country"]) for batch in batches)

    def select_value(create_column):
        return lambda rows: rows.select(create_column().alias("value"))

    return {
        "udf of integers": select_value(lambda: F.udf(lambda x: x % 1000, "long")("user_id")),
        "udf of strings": select_value(lambda: F.length(F.udf(lambda text: text.upper())("country"))),
        "udf of timestamps": select_value(lambda: F.second(F.udf(lambda t: t, "timestamp")(F.timestamp_seconds("id")))),
        "udf of structs": select_value(lambda: F.udf(lambda s: (s.id, [s.country]), "a long, b array<string>")(F.struct("id", "country")).a),
        "udf with Arrow": select_value(lambda: F.udf(lambda x: x % 1000, "long", useArrow=True)("user_id")),
        "pandas_udf": select_value(lambda: F.pandas_udf(lambda x: x % 1000, "long")("user_id")),
        "pandas_udf, iterator": select_value(lambda: F.pandas_udf(reduce_batches, "long")("user_id")),
        "pandas_udf, aggregate": lambda rows: rows.groupBy("country").agg(F.pandas_udf(sum_values, "long")("user_id").alias("value")),
        "mapInPandas": lambda rows: rows.mapInPandas(map_frames, "value long, country string"),
        "mapInArrow": lambda rows: rows.mapInArrow(map_batches, "value long, country string"),
        "applyInPandas, 200 groups": lambda rows: rows.groupBy("country").applyInPandas(center_group, "value long"),
        "applyInPandas, groups of 200": lambda rows: rows.groupBy(F.expr("id div 200")).applyInPandas(center_group, "value long"),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=lambda text: pathlib.Path(text).resolve(), required=True)
    parser.add_argument("--lineal", default=str(pathlib.Path(__file__).resolve().parent.parent / "bin/lineal"))
    parser.add_argument("--spark-java-home")
    parser.add_argument("--rows", type=int, default=4_000_000)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--match", default="", help="a regular expression that selects cases")
    options = parser.parse_args()
    options.directory.mkdir(parents=True, exist_ok=True)
    os.environ["PYSPARK_PYTHON"] = sys.executable
    token = secrets.token_hex(16)
    with contextlib.ExitStack() as stack:
        urls = {"spark": start_spark(stack, options, token), "lineal": start_lineal(stack, options, token)}
        sessions = {name: SparkSession.builder.remote(f"{url}/;token={token}").create() for name, url in urls.items()}
        for session in sessions.values():
            stack.callback(session.stop)
            session.range(1).collect()
        for row_count, run_count in [(SMALL_ROW_COUNT, 7), (options.rows, 3)]:
            path = str(options.directory / f"{row_count}.parquet")
            write_table(path, row_count, options.seed)
            for case, apply_function in create_cases().items():
                if not re.search(options.match, case):
                    continue
                frames = {name: apply_function(session.read.parquet(path)) for name, session in sessions.items()}
                seconds, results = {name: [] for name in sessions}, set()
                for index in range(1 + run_count):
                    for name, frame in frames.items():
                        start = time.perf_counter()
                        # Spark would reuse the shuffle output of an equal plan.
                        results.add(frame.select(F.sum("value") + index).first()[0] - index)
                        seconds[name].append(time.perf_counter() - start)
                if len(results) != 1:
                    sys.exit(f"The results of {case} differ: {results}")
                texts = [f"{name} {statistics.median(times[1:]):.3f} s (worst {max(times[1:]):.3f}, first {times[0]:.3f})" for name, times in seconds.items()]
                print(f"{row_count} rows, {case}: {', '.join(texts)}", flush=True)


main()
