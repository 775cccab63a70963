#!/usr/bin/env python3
"""Lets release 0.3.0 fill its log until it cannot replay it with --coordinator-heap, and opens that log with this checkout and that heap.

Exits with 1 unless the job then commits all its rows once, and the files of its first run are deleted.
"""
import sys
import time

import harness

parser = harness.create_parser(__doc__)
parser.add_argument("launcher", help="bin/lineal of release 0.3.0")
parser.add_argument("--partitions", type=int, default=9000)
parser.add_argument("--coordinator-heap", default="300m")
parser.add_argument("--log-bytes", type=int, default=100_000_000)
options = parser.parse_args()


def measure_log(cluster):
    return sum(path.stat().st_size for path in cluster.directory.glob("state/log/*/*"))


with harness.Cluster(options, "upgrade", 2, 2, "1g", "3g", launcher=options.launcher) as cluster:
    columns = ", ".join(f"md5((range + {index})::VARCHAR) AS c{index}" for index in range(1, 300))
    with harness.connect_duckdb() as connection:
        connection.execute(f"COPY (SELECT range::INT AS p, {columns} FROM range({options.partitions})) TO '{cluster.directory}/rows.parquet'")
    status = cluster.submit_job("CREATE TABLE output PARTITIONED BY (p) AS SELECT * FROM source", {"source": f"file://{cluster.directory}/rows.parquet"},
                                {"shuffle.partitions": str(options.partitions // 4)})
    assert harness.wait_until(lambda: measure_log(cluster) > options.log_bytes, 300), "The log stayed below --log-bytes; raise --partitions"
    cluster.remove_workers(cluster.workers)
    cluster.coordinator_heap = options.coordinator_heap
    cluster.restart_coordinator(cluster.coordinators[0])
    print(f"log: {measure_log(cluster) / 1e6:.0f} MB; 0.3.0 leads again within 20 s: {harness.wait_until(cluster.find_leader, 20) is not None}")

    cluster.launcher, start_time = harness.LINEAL, time.time()
    cluster.restart_coordinator(cluster.coordinators[0])
    assert harness.wait_until(cluster.find_leader, 120), "This checkout has no leader either"
    print(f"this checkout leads after {time.time() - start_time:.1f} s")
    cluster.add_workers(2)
    print(harness.describe_outcome(cluster.wait_for_job(status)))
    rows = cluster.fetch_rows(cluster.run_job("SELECT count(*), count(DISTINCT c1) FROM output"))
    is_clean = harness.wait_until(lambda: len(list(cluster.directory.glob("lake/warehouse/output/data/*/*.parquet"))) == options.partitions, 60, 1)
    print(f"rows: {rows}; earlier files deleted: {bool(is_clean)}")
sys.exit(rows != [[options.partitions] * 2] or not is_clean)
