"""Generates programs of several actions from seeds, and compares their results with Spark's.

An even seed divides the rows of varying Python functions by a seeded draw. The engines draw other values, so the result is the
union of both parts. An odd seed refreshes, caches and writes a directory that several readers have listed.
"""

import argparse
import collections
import hashlib
import json
import pathlib
import random
import tempfile
import uuid

from comparison import finish_comparison, start_comparison
from pyspark.sql import DataFrame, SparkSession
from pyspark.sql import functions as F

SCHEMA = "trace string, user string"


def add_function(rows: DataFrame, kind: str) -> DataFrame:
    """Returns the rows with a new UUID in the first column."""

    def replace_traces(batch):
        return batch.assign(trace=[str(uuid.uuid4()) for _ in batch.index])

    groups = rows.groupBy(F.length("user"))
    match kind:
        case "map":
            return rows.mapInPandas(lambda batches: map(replace_traces, batches), SCHEMA)
        case "groups":
            return groups.applyInPandas(replace_traces, SCHEMA)
        case "cogroups":
            return groups.cogroup(groups).applyInPandas(lambda left, _: replace_traces(left), SCHEMA)
        case "nondeterministic":
            return rows.withColumn("trace", F.udf(lambda: str(uuid.uuid4())).asNondeterministic()())
        case "scalar":
            return rows.withColumn("trace", F.udf(lambda _: str(uuid.uuid4()))("user"))
        case "unseeded":
            return rows.withColumn("trace", F.expr("uuid()"))
        case "clock":
            return rows.withColumn("trace", F.expr("md5(concat(user, now()))"))
        case _:
            return rows.mapInArrow(lambda batches: batches, SCHEMA)


def run_draws(session: SparkSession, generator: random.Random, name: str) -> list:
    rows = session.range(0, generator.randint(30, 90), 1, generator.randint(1, 3)).selectExpr("'' AS trace", "string(id) AS user")
    kinds = generator.sample(["map", "groups", "cogroups", "nondeterministic", "scalar", "unseeded", "clock"], 2) + ["copy"]
    generator.shuffle(kinds)
    for index, kind in enumerate(kinds):
        rows = add_function(rows, kind)
        continuation = generator.choice(["none", "filter", "view"])
        if continuation == "filter":
            rows = rows.where(f"user NOT LIKE '%{index}'")
        elif continuation == "view":
            rows.createTempView(f"{name}_{index}")
            rows = session.table(f"{name}_{index}")
    form = generator.choice(["column", "filters", "sql", "split"])
    if form == "column":
        drawn = rows.withColumn("draw", F.rand(7))
        parts = [drawn.where("draw < 0.6"), drawn.where("draw >= 0.6")]
    elif form == "filters":
        parts = [rows.where(F.rand(7) < 0.6), rows.where(F.rand(7) >= 0.6)]
    elif form == "sql":
        rows.createTempView(name)
        parts = [session.sql(f"SELECT * FROM {name} WHERE rand(7) {operator} 0.6") for operator in ["<", ">="]]
    else:
        # Spark sorts the input of randomSplit by all columns, so it must not get the UUID.
        parts = rows.select("user").randomSplit([3.0, 2.0], 7)
    return sorted(row.user for part in parts for row in part.select("user").collect())


def run_readers(session: SparkSession, generator: random.Random, name: str) -> list:
    with tempfile.TemporaryDirectory() as directory:
        file_ids = iter(range(1000))

        def add_file():
            file_id = next(file_ids)
            pathlib.Path(directory, f"{file_id}.json").write_text(json.dumps({"id": file_id}))

        def read_ids(rows):
            return sorted(row.id for row in rows.collect())

        readers, results = [], []
        for index in range(3):
            add_file()
            readers.append(session.read.json(directory))
            results.append(read_ids(readers[-1]))
            readers[-1].createTempView(f"{name}_{index}")
        # Spark shares a cache among all readers of a path, so the only cached plan has a filter of its own.
        cached = generator.choice(readers).where("id >= 0").cache() if generator.random() < 0.5 else None
        for _ in range(4):
            add_file()
            if cached is None:
                session.catalog.refreshTable(f"{name}_{generator.randrange(3)}")
            else:
                session.createDataFrame([(next(file_ids),)], "id long").write.mode("append").option("atomic", False).json(directory)
                results.append(read_ids(cached))
            results += map(read_ids, readers)
        session.catalog.clearCache()
        return results


def run_case(session: SparkSession, seed: int) -> list:
    return (run_readers if seed % 2 else run_draws)(session, random.Random(seed), f"view_{seed}")


def compute_digest(result: list) -> str:
    return hashlib.sha256(json.dumps(result).encode()).hexdigest()[:16]


def main() -> None:
    options, lineal, spark, digests = start_comparison(argparse.ArgumentParser(description=__doc__))
    counts = collections.Counter()
    for seed in digests:
        expected = run_case(spark, seed) if spark else None
        digests[seed] = digests[seed] or compute_digest(expected)
        actual = run_case(lineal, seed)
        is_equal = compute_digest(actual) == digests[seed]
        counts["equal" if is_equal else "different"] += 1
        if not is_equal:
            print(f"# Seed {seed}\n# expected {expected}\n# actual   {actual}", flush=True)
    finish_comparison(options, digests, counts)


if __name__ == "__main__":
    main()
