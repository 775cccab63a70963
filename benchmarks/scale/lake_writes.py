#!/usr/bin/env python3
"""Writes Iceberg tables alternately with Lineal and with Spark, and checks the rows each time.

  ingest       gzip JSON files of clicks into a table partitioned by day
  merge        a MERGE of 1% of the rows, of which a quarter are new, into that table
  compaction   rewrite_data_files of small files
  partitioned  the main job into a table partitioned by day and 16 buckets; on Lineal also into an unpartitioned one

Both engines stay running, and use all cores of this process. Round 0 warms them up.
Spark needs $JAVA17_HOME, because its vectorized reader does not start on Java 25.
"""
import collections
import os
import re
import statistics
import subprocess
import sys
import time
from pathlib import Path

import harness

CORE_COUNT = len(os.sched_getaffinity(0))
WORKER_CORES = min(4, CORE_COUNT)
# The settings that run-peer.sh has for the main job.
SPARK_SETTINGS = [f"shuffle.partitions={CORE_COUNT * 8}", "requireAllClusterKeysForCoPartition=false", "join.preferSortMergeJoin=false",
                  "adaptive.maxShuffledHashJoinLocalMapThreshold=256m", "optimizer.runtime.bloomFilter.enabled=false",
                  "parquet.inferTimestampNTZ.enabled=false"]
CLICK_SCHEMA = ("click_id STRING, visitor_id STRING, campaign_id INT, channel STRING, country STRING, landing_url STRING, "
                "user_agent STRING, cost_micros BIGINT, click_ts TIMESTAMP, is_valid BOOLEAN")
CLICK_COLUMNS = ", ".join(column.split()[0] for column in CLICK_SCHEMA.split(", "))


class Engines:
    """Lineal and Spark on one warehouse, with the same input tables."""

    def __init__(self, cluster, data_directory, round_count):
        self.cluster, self.data_directory, self.round_count = cluster, data_directory, round_count
        self.tables = harness.get_input_tables(data_directory)
        java = Path(os.environ.get("JAVA17_HOME", "/usr/lib/jvm/java-17-openjdk-amd64")) / "bin/java"
        jars = subprocess.check_output(["bin/spark-jars", "iceberg"], text=True).strip()
        opens = [f"--add-opens=java.base/{package}=ALL-UNNAMED" for package in ("java.lang.invoke", "java.nio", "sun.nio.ch", "sun.util.calendar")]
        with open(cluster.log_directory / "spark.log", "w") as log:
            self.spark = subprocess.Popen(
                [java, f"-Xmx{2 * CORE_COUNT}g", "-XX:+UseParallelGC", *opens, "-Dio.netty.tryReflectionSetAccessible=true",
                 *(f"-Dspark.sql.{setting}" for setting in SPARK_SETTINGS), "-cp", f"{jars}/*",
                 Path("benchmarks/peers/SparkIcebergPeer.java").resolve(), cluster.warehouse, str(CORE_COUNT)],
                stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log, text=True, cwd=cluster.directory)
        cluster.processes.append(self.spark)
        for name, location in self.tables.items():
            self.run_spark(f"CREATE TEMPORARY VIEW {name} USING parquet OPTIONS (path '{location}')")

    def run_lineal(self, sql):
        status = self.cluster.run_job(sql, self.tables, timeout_seconds=1800)
        if status.get("state") != "SUCCEEDED":
            sys.exit(harness.describe_outcome(status))
        return status

    def run_spark(self, sql):
        print(" ".join(re.sub("--.*", "", sql).split()), file=self.spark.stdin, flush=True)
        if not self.spark.stdout.readline():
            sys.exit(f"Spark exited; see {self.cluster.log_directory}/spark.log")

    def fetch_summary(self, relation):
        return self.cluster.fetch_rows(self.run_lineal(f"SELECT count(*), sum(xxhash64({CLICK_COLUMNS}) % 1000003) FROM {relation}"))

    def measure_rounds(self, workload, statements, check_and_reset):
        """Times each of statements, which maps a label to its SQL, in turn. Ratios are relative to the label "lineal"."""
        seconds = collections.defaultdict(list)
        for round_index in range(self.round_count + 1):
            for label, sql in statements.items():
                start_time = time.monotonic()
                (self.run_spark if label == "spark" else self.run_lineal)(sql)
                seconds[label].append(time.monotonic() - start_time)
                check_and_reset(label)
                print(f"{workload} round {round_index} {label}: {seconds[label][-1]:.2f} s, verified")
        for label in statements.keys() - {"lineal"}:
            ratios = [value / base for value, base in zip(seconds[label][1:], seconds["lineal"][1:])]
            print(f"{workload} {label} over lineal: {statistics.median(ratios):.2f} ({min(ratios):.2f} to {max(ratios):.2f})")

    def measure_table_change(self, workload, sql, expected_relation):
        """Times sql on both engines, each time from the present snapshot of db.<workload>."""
        table = f"db.{workload}"
        self.run_lineal(f"ALTER TABLE {table} CREATE TAG initial")
        expected = self.fetch_summary(expected_relation)

        def check_and_reset(label):
            if (actual := self.fetch_summary(table)) != expected:
                sys.exit(f"{workload} by {label}: expected {expected}, actual {actual}")
            self.run_lineal(f"CALL system.set_current_snapshot(table => '{table}', ref => 'initial'); CALL system.expire_snapshots('{table}', now())")

        self.measure_rounds(workload, {"lineal": sql, "spark": sql}, check_and_reset)


def measure_ingest(engines):
    directory = engines.cluster.directory / "json"
    with harness.connect_duckdb() as connection:
        connection.execute(f"""
          COPY (SELECT * REPLACE (strftime(click_ts::TIMESTAMP, '%Y-%m-%dT%H:%M:%S.%fZ') AS click_ts) FROM '{engines.data_directory}/clicks/*.parquet')
          TO '{directory}' (FORMAT json, COMPRESSION gzip, FILE_EXTENSION 'json.gz', FILE_SIZE_BYTES '8MB', PER_THREAD_OUTPUT)""")
    print(f"ingest: {sum(path.stat().st_size for path in directory.iterdir()) >> 20} MiB in {len(list(directory.iterdir()))} files")
    engines.tables["logs"] = f"{directory}?schema={CLICK_SCHEMA}"
    engines.run_spark(f"CREATE TEMPORARY VIEW logs ({CLICK_SCHEMA}) USING json OPTIONS (path '{directory}')")
    engines.run_lineal(f"CREATE TABLE db.ingest ({CLICK_SCHEMA}) PARTITIONED BY (days(click_ts)); INSERT INTO db.ingest SELECT * FROM logs LIMIT 1")
    engines.measure_table_change("ingest", "INSERT INTO db.ingest SELECT * FROM logs", f"(TABLE db.ingest UNION ALL SELECT {CLICK_COLUMNS} FROM clicks)")
    del engines.tables["logs"]


def measure_merge(engines):
    engines.run_lineal(f"CREATE TABLE db.merge PARTITIONED BY (days(click_ts)) AS SELECT {CLICK_COLUMNS} FROM clicks "
                       "QUALIFY row_number() OVER (PARTITION BY click_id ORDER BY click_ts) = 1")
    engines.run_lineal("""
        CREATE TABLE db.changes AS SELECT IF(pmod(xxhash64(click_id), 400) = 0, 'new' || click_id, click_id) AS click_id,
          cost_micros + 1 AS cost_micros, * EXCEPT (click_id, cost_micros) FROM db.merge WHERE pmod(xxhash64(click_id), 100) = 0""")
    engines.measure_table_change(
        "merge", "MERGE INTO db.merge t USING db.changes s ON t.click_id = s.click_id WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *",
        f"(SELECT {CLICK_COLUMNS} FROM db.merge ANTI JOIN db.changes USING (click_id) UNION ALL SELECT {CLICK_COLUMNS} FROM db.changes)")


def measure_compaction(engines):
    engines.run_lineal("CREATE TABLE db.compaction PARTITIONED BY (days(click_ts)) TBLPROPERTIES ('write.target-file-size-bytes' = 1048576) AS TABLE clicks")
    engines.measure_table_change("compaction", "CALL system.rewrite_data_files(table => 'db.compaction', options => map("
                                 f"'target-file-size-bytes', '134217728', 'max-concurrent-file-group-rewrites', '{2 * CORE_COUNT}'))", "clicks")


def measure_partitioned(engines):
    query = Path("examples/attribution.sql").read_text().replace("INSERT OVERWRITE attributed_clicks", "").rstrip(";\n")
    # With the hint, Spark evaluates and shuffles salted_clicks once, as in run-peer.sh.
    spark_query = re.sub(r"(salted_clicks AS.*\n\s*SELECT)", r"\1 /*+ REPARTITION(visitor_id, salt) */", query).replace("STAGE_ATTEMPT_ID()", "0")
    create, partitioning = "CREATE OR REPLACE TABLE db.attributed USING iceberg", "PARTITIONED BY (days(click_ts), bucket(16, visitor_id))"

    def check_and_reset(label):
        if (outcome := engines.cluster.verify_attribution({"state": "SUCCEEDED"}, "db/attributed", engines.data_directory)) != "verified":
            sys.exit(f"partitioned by {label}: {outcome}")
        engines.run_lineal("DROP TABLE db.attributed")

    engines.measure_rounds("partitioned", {"unpartitioned": f"{create} AS {query}", "lineal": f"{create} {partitioning} AS {query}",
                                           "spark": f"{create} {partitioning} AS {spark_query}"}, check_and_reset)


WORKLOADS = {"ingest": measure_ingest, "merge": measure_merge, "compaction": measure_compaction, "partitioned": measure_partitioned}


def main():
    parser = harness.create_parser(__doc__)
    parser.add_argument("workloads", nargs="+", choices=WORKLOADS)
    parser.add_argument("--clicks", type=int, default=6_000_000)
    parser.add_argument("--seed", type=int, default=77)
    parser.add_argument("--rounds", type=int, default=3)
    options = parser.parse_args()
    data_directory = harness.generate_input(options.directory, options.clicks, seed=options.seed)
    with harness.Cluster(options, "lake-writes", CORE_COUNT // WORKER_CORES, WORKER_CORES, f"{2 * WORKER_CORES}g") as cluster:
        engines = Engines(cluster, data_directory, options.rounds)
        for workload in options.workloads:
            WORKLOADS[workload](engines)


if __name__ == "__main__":
    main()
