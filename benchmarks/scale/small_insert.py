#!/usr/bin/env python3
"""Times a one-row INSERT with the state and the warehouse behind s3_proxy.py. Exits with 1 on a wrong result."""
import contextlib
import statistics
import sys
from pathlib import Path

import harness

SQL = "INSERT INTO tiny SELECT 1 AS v"
WARMUP_COUNT = 12
parser = harness.create_parser(__doc__)
parser.add_argument("--runs", type=int, default=25)
parser.add_argument("--baseline", type=Path, help="another checkout, whose jobs alternate with this one's")
parser.add_argument("--trace", action="store_true", help="print the store requests of one more job, with a fixed latency of 100 ms")
options = parser.parse_args()


def print_requests(cluster):
    cluster.configure_proxy(harness.NO_DELAY | {"min_latency_seconds": 0.1, "max_latency_seconds": 0.1, "traces_requests": True})
    cluster.take_proxy_statistics()
    status = cluster.run_job(SQL)
    for start_time, end_time, operation, key, reply_status in sorted(cluster.take_proxy_statistics()["requests"]):
        print(f"{start_time - status['start_time']:6.2f} {end_time - status['start_time']:6.2f} {operation:6} {reply_status} {key}")
    print(f"submit {status['submit_seconds']:.2f} s, job {status['client_seconds']:.2f} s")


launchers = {"this checkout": harness.LINEAL} | ({"baseline": str(options.baseline.resolve() / "bin/lineal")} if options.baseline else {})
with contextlib.ExitStack() as stack:
    clusters, seconds_by_name = {}, {name: [] for name in launchers}
    for index, (name, launcher) in enumerate(launchers.items()):
        clusters[name] = cluster = stack.enter_context(
            harness.Cluster(options, f"small-insert-{index}", 2, 2, "1g", coordinator_count=2, store="s3", launcher=launcher))
        options.first_port += 50
        for _ in range(WARMUP_COUNT):
            cluster.run_job(SQL)
        cluster.configure_proxy(harness.S3_LIKE)
    for _ in range(options.runs):
        for name, cluster in clusters.items():
            seconds_by_name[name].append(cluster.run_job(SQL)["client_seconds"])
    is_correct = True
    for name, seconds in seconds_by_name.items():
        rows = clusters[name].fetch_rows(clusters[name].run_job("SELECT sum(v) FROM tiny"))
        is_correct &= rows == [[WARMUP_COUNT + options.runs]]
        print(f"{name}: median {statistics.median(seconds):.2f} s, range {min(seconds):.2f} to {max(seconds):.2f} s, rows {rows}")
    if options.trace:
        print_requests(clusters["this checkout"])
sys.exit(not is_correct)
