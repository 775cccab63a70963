#!/usr/bin/env python3
"""Measures the submit of a one-partition query and of the main job on many files, and the heap that the plan takes.

Each round starts a new cluster for each build and table format. --directory must be a tmpfs, because ext4 allows 65,000
links to a file. With --file-rows 460000, 500,000 files have an apparent size of 30 TB. Exits with 1 on a wrong result.
"""
import collections
import shutil
import statistics
from pathlib import Path

import harness
import hourly_input


def parse_options():
    parser = harness.create_parser(__doc__)
    parser.add_argument("--files", type=int, default=500_000)
    parser.add_argument("--file-rows", type=int, default=20)
    parser.add_argument("--formats", default="directory,iceberg")
    parser.add_argument("--store", choices=["file", "s3"], default="s3", help="s3 is MinIO behind s3_proxy.py")
    parser.add_argument("--baseline", type=Path, help="a built checkout to alternate with")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--queries", type=int, default=1, help="one-partition queries per cluster; the first is reported separately")
    parser.add_argument("--complete", action="store_true", help="also run the main job and a full count to their ends, and verify them")
    parser.add_argument("--coordinator-heap", default="3g")
    parser.add_argument("--worker-heap", default="2g")
    return parser.parse_args()


def count_scanned_tasks(cluster, job_id):
    return sum(stage["completed_task_count"] for stage in cluster.get_status(job_id)["stages"] if " clicks" in stage["description"])


def run_count(cluster, tables, condition, expected_count):
    status = cluster.run_job(f"SELECT count(click_id) FROM clicks WHERE {condition}", tables)
    assert (rows := cluster.fetch_rows(status)) == [[expected_count]], f"Expected {expected_count} for {condition}, got {rows}"
    return status


def measure_cluster(options, cluster, tables, day_names, input_directory):
    """Yields (measure, value) pairs."""
    partition_row_count = options.file_rows * sum(name.startswith("hour=0/") for name in day_names)
    for index in range(options.queries):
        status = run_count(cluster, tables, f"dt = '{hourly_input.DAYS[500 + index]}' AND hour = 0", partition_row_count)
        yield f"{'later' if index else 'first'} one-partition submit, s", status["submit_seconds"]
        if options.store == "s3" and not index:
            counters = cluster.take_proxy_statistics()["counters"]
            yield "its requests to the input", sum(counter["requests"] for name, counter in counters.items() if "input" in name)
    log_bytes = cluster.get_metrics()["log_bytes_total"]
    status = cluster.submit_job(harness.get_attribution_sql("attributed"), tables)
    assert "job_id" in status, harness.describe_outcome(status)
    yield "main job submit, s", status["submit_seconds"]
    yield "its log, MB", (cluster.get_metrics()["log_bytes_total"] - log_bytes) / 1e6
    harness.wait_until(lambda: count_scanned_tasks(cluster, status["job_id"]), 8, 0.5)
    yield "leader's live heap, MiB", cluster.measure_live_heap(cluster.find_leader())
    yield "leader's largest heap after a collection, MiB", cluster.read_gc_peaks(cluster.find_leader())[0]
    yield "worker's live heap, MiB", cluster.measure_live_heap(cluster.workers[0])
    if options.complete:
        status = cluster.wait_for_job(status, 900)
        assert (outcome := cluster.verify_attribution(status, "attributed", input_directory)) == "verified", outcome
        yield "main job, s", status["client_seconds"]
        yield "its commit, s", status["wall_seconds"] - max(stage["end_seconds"] or 0 for stage in status["stages"])
        yield "its table metadata, MB", sum(path.stat().st_size for path in cluster.directory.glob("**/attributed/metadata/**/*")) / 1e6
        run_count(cluster, tables, "true", options.file_rows * len(day_names) * len(hourly_input.DAYS))


def main():
    options = parse_options()
    input_directory = options.directory / f"many-files-{options.first_port}"
    input_uri = "s3://input" if options.store == "s3" else f"file://{input_directory}"
    launchers = {"current": harness.LINEAL} | ({"baseline": options.baseline.resolve() / "bin/lineal"} if options.baseline else {})
    results = collections.defaultdict(list)
    try:
        source_directory = harness.generate_input(options.directory, 500_000)
        day_names = hourly_input.write_input(source_directory, input_directory, input_uri, options.files, options.file_rows)
        for table_format in options.formats.split(",") * options.rounds:
            tables = harness.get_input_tables(input_uri) | {"clicks": f"{input_uri}/{table_format}"}
            for build, launcher in launchers.items():
                with harness.Cluster(options, f"{build}-{table_format}-{options.first_port}", 1, 2, options.worker_heap,
                                     options.coordinator_heap, 1, options.store, input_directory, launcher) as cluster:
                    if options.store == "s3":
                        cluster.configure_proxy(harness.S3_LIKE)
                    for measure, value in measure_cluster(options, cluster, tables, day_names, input_directory):
                        print(f"{table_format}, {build}: {measure}: {value:.5g}")
                        results[table_format, measure, build].append(value)
    finally:
        shutil.rmtree(input_directory, ignore_errors=True)
    print("\nMedian (range):")
    for key, values in sorted(results.items()):
        print(f"{'; '.join(key)}: {statistics.median(values):.4g} ({min(values):.4g} to {max(values):.4g})")


if __name__ == "__main__":
    main()
