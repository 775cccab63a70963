#!/usr/bin/env python3
"""Times a scan of a bucket that is sharded over several s3_proxy.py servers, of which one is slower than the others.

The floor is the longest time that a server needs to send each of its requested bytes once. Exits with 1 on a wrong result.
"""
import os
import shutil
import sys
from pathlib import Path

import requests

import harness

QUERY = "SELECT count(*), sum(length(landing_url)), sum(length(user_agent)), max(click_id), max(visitor_id) FROM clicks"


def compute_server_index(key, server_count):
    """Repeats the hash of S3Endpoints.java: CRC32C, and a multiplication."""
    checksum = 0xffffffff
    for byte in key.encode():
        checksum ^= byte
        for _ in range(8):
            checksum = checksum >> 1 ^ 0x82f63b78 * (checksum & 1)
    return (((checksum ^ 0xffffffff) * 0x9e3779b97f4a7c15 % 2**64) >> 32) * server_count >> 32


def create_shards(options, paths):
    """Returns each server's directory. The servers get equal numbers of files, as the files that a job writes do."""
    shutil.rmtree(options.directory / "shards", ignore_errors=True)
    directories = [options.directory / "shards" / str(index) for index in range(options.servers)]
    for index, directory in enumerate(directories):
        (directory / "clicks").mkdir(parents=True)
        (directory / "_lineal-shard-v1").write_text(f"{index + 1} of {options.servers}")
    for index, path in enumerate(paths):
        keys = (f"clicks/{index:05}-{number}.parquet" for number in range(10**6))
        key = next(key for key in keys if compute_server_index(key, options.servers) == index % options.servers)
        os.link(path, directories[index % options.servers] / key)
    return directories


def call_proxy(port, path, settings=None):
    return requests.post(f"http://127.0.0.1:{port}/_proxy/{path}", json=settings or {}, timeout=10).json()


def run_scan(options, cluster, ports, rates, expected_row):
    """Returns the job's status, and the bytes that each server sent."""
    for port, rate in zip(ports, rates):
        call_proxy(port, "statistics?reset", harness.NO_DELAY | {"total_bytes_per_second": rate})
    status = cluster.run_job(QUERY, {"clicks": "s3://input/clicks"})
    assert status["state"] == "SUCCEEDED", harness.describe_outcome(status)
    assert (rows := cluster.fetch_rows(status)) == [expected_row], f"expected {expected_row}, actual {rows}"
    return status, [sum(counter.get("downloaded_bytes", 0) for counter in call_proxy(port, "statistics")["counters"].values()) for port in ports]


def main():
    parser = harness.create_parser(__doc__)
    parser.add_argument("--clicks", type=int, default=4_000_000)
    parser.add_argument("--files", type=int, default=36, help="hard links to the generated files")
    parser.add_argument("--servers", type=int, default=9)
    parser.add_argument("--workers", type=int, default=12)
    parser.add_argument("--megabytes-per-second", type=float, default=40, help="of each server")
    parser.add_argument("--slowdowns", type=float, nargs="+", default=[1, 4], help="of the slow server, one for each job")
    parser.add_argument("--baseline", type=Path, help="a built checkout to alternate with")
    parser.add_argument("--rounds", type=int, default=3)
    options = parser.parse_args()
    generated_paths = sorted((harness.generate_input(options.directory, options.clicks) / "clicks").rglob("*.parquet"))
    paths = [generated_paths[index % len(generated_paths)] for index in range(options.files)]
    directories = create_shards(options, paths)
    with harness.connect_duckdb() as connection:
        expected_row = list(connection.execute(QUERY.replace("FROM clicks", f"FROM '{options.directory}/shards/*/clicks/*.parquet'")).fetchone())
    launchers = {"current": harness.LINEAL} | ({"baseline": options.baseline.resolve() / "bin/lineal"} if options.baseline else {})
    for round_index, (build, launcher) in ((index, item) for index in range(options.rounds) for item in launchers.items()):
        cluster = harness.Cluster(options, f"slow-server-{build}", options.workers, 1, "512m", store="s3", launcher=launcher)
        ports = [cluster.allocate_port() for _ in directories]
        cluster.environment["LINEAL_S3_ENDPOINTS"] = "input=" + ",".join(f"http://127.0.0.1:{port}" for port in ports)
        with cluster:
            for port, directory in zip(ports, directories):
                cluster.start_process("proxy", [sys.executable, Path(__file__).resolve().with_name("s3_proxy.py"), port, cluster.minio_port,
                                                "--directory-bucket", f"input={directory}"])
            assert harness.wait_until(lambda: all(call_proxy(port, "statistics") for port in ports), 60), "A proxy did not start"
            run_scan(options, cluster, ports, [0] * options.servers, expected_row)
            slow_index = round_index % options.servers
            stored_bytes = [sum(path.stat().st_size for path in directory.rglob("*.parquet")) for directory in directories]
            for slowdown in options.slowdowns:
                rates = [options.megabytes_per_second * 1e6 / (slowdown if index == slow_index else 1) for index in range(options.servers)]
                status, sent_bytes = run_scan(options, cluster, ports, rates, expected_row)
                scan = status["stages"][0]
                print(f"{build}, slowdown {slowdown:g}: scan {scan['end_seconds'] - scan['start_seconds']:.1f} s,",
                      f"floor {max(size / rate for size, rate in zip(stored_bytes, rates)):.1f} s; bytes sent per byte stored:",
                      f"{sent_bytes[slow_index] / stored_bytes[slow_index]:.2f} by the slow server, {sum(sent_bytes) / sum(stored_bytes):.2f} by all;",
                      harness.count_events(status).get("SPECULATION", 0), "speculations")


if __name__ == "__main__":
    main()
