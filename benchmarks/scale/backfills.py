#!/usr/bin/env python3
"""Runs backfills of different days at once, beside a continuous ingest and an erasure, and checks every row.

Exits with 1 if a job fails or the table is wrong.
"""
import collections
import concurrent.futures
import sys
import threading

import harness

parser = harness.create_parser(__doc__)
parser.add_argument("--days", type=int, default=14)
parser.add_argument("--launcher", default=harness.LINEAL, help="bin/lineal of another checkout")
options = parser.parse_args()
BACKFILLS = {
    "merge": """MERGE INTO {table} t USING (SELECT id, 1L AS v, {day} AS d FROM range(150)) s ON t.d = {day} AND t.id = s.id
                WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *""",
    "delete_insert": "DELETE FROM {table} WHERE d = {day}; INSERT INTO {table} SELECT id, 1, {day} FROM range(150)",
    "overwrite_read": """INSERT OVERWRITE {table} PARTITION (d = {day}) SELECT id, 1 FROM range(150);
                         INSERT OVERWRITE totals PARTITION (d = {day}) SELECT sum(v) FROM {table} WHERE d = {day}""",
}
ERASED_DAY, INGESTED_DAY = options.days, options.days + 1


def ingest_rows(cluster, table, stop_event):
    statuses = []
    while not stop_event.is_set():
        statuses.append(cluster.run_job(f"INSERT INTO {table} SELECT id, 0, {INGESTED_DAY} FROM range(100)"))
    return statuses


def run_backfills(cluster, name, sql):
    table, stop_event = f"events_{name}", threading.Event()
    cluster.run_job(f"CREATE TABLE {table} PARTITIONED BY (d) AS SELECT id % 100 AS id, 0L AS v, INT(id DIV 100) AS d FROM range({100 * (ERASED_DAY + 1)})")
    scripts = [sql.format(table=table, day=day) for day in range(options.days)] + [f"DELETE FROM {table} WHERE id = 7 AND d = {ERASED_DAY}"]
    with concurrent.futures.ThreadPoolExecutor(len(scripts) + 1) as executor:
        ingest = executor.submit(ingest_rows, cluster, table, stop_event)
        statuses = list(executor.map(cluster.run_job, scripts))
        stop_event.set()
    expected = [[day, 150, 150] for day in range(options.days)] + [[ERASED_DAY, 99, 0], [INGESTED_DAY, 100 * len(ingest.result()), 0]]
    is_correct = cluster.fetch_rows(cluster.run_job(f"SELECT d, count(*), sum(v) FROM {table} GROUP BY d ORDER BY d")) == expected
    outcomes = collections.Counter(status.get("error_code") or status["state"] for status in statuses)
    print(f"{name}: {dict(outcomes)} beside {len(ingest.result())} appends; has all changes: {is_correct}")
    return is_correct and set(outcomes) == {"SUCCEEDED"}


with harness.Cluster(options, "backfills", 2, 2, "1g", launcher=options.launcher) as cluster:
    cluster.run_job("CREATE TABLE totals (total BIGINT, d INT) PARTITIONED BY (d)")
    results = [run_backfills(cluster, name, sql) for name, sql in BACKFILLS.items()]
sys.exit(not all(results))
