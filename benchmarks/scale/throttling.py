#!/usr/bin/env python3
"""Measures the main job's time and refused requests while s3_proxy.py throttles each bucket. Exits with 1 on a wrong result."""
import collections
from pathlib import Path

import harness


def main():
    parser = harness.create_parser(__doc__)
    parser.add_argument("--clicks", type=int, default=4_000_000)
    parser.add_argument("--reads-per-second", type=float, default=10)
    parser.add_argument("--writes-per-second", type=float, default=6)
    parser.add_argument("--baseline", type=Path, help="a built checkout to alternate with")
    parser.add_argument("--rounds", type=int, default=3)
    options = parser.parse_args()
    data_directory = harness.generate_input(options.directory, options.clicks)
    launchers = {"current": harness.LINEAL} | ({"baseline": options.baseline.resolve() / "bin/lineal"} if options.baseline else {})
    for build, launcher in list(launchers.items()) * options.rounds:
        with harness.Cluster(options, f"throttling-{build}", 2, 4, "2g", store="s3", directory_bucket=data_directory, launcher=launcher) as cluster:
            cluster.configure_proxy(harness.S3_LIKE | {"reads_per_second": options.reads_per_second, "writes_per_second": options.writes_per_second})
            cluster.take_proxy_statistics()
            status = cluster.run_job(harness.get_attribution_sql("attributed"), harness.get_input_tables("s3://input"))
            counters = cluster.take_proxy_statistics()["counters"]
            assert (outcome := cluster.verify_attribution(status, "attributed", data_directory)) == "verified", outcome
            totals = sum(map(collections.Counter, counters.values()), collections.Counter())
            print(f"{build}: {status['client_seconds']:.1f} s, {totals['SlowDown']} of {totals['requests']} requests refused;",
                  {name: f"{counter['SlowDown']}/{counter['requests']}" for name, counter in counters.items() if "SlowDown" in counter},
                  harness.count_events(status))


if __name__ == "__main__":
    main()
