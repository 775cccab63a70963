#!/usr/bin/env python3
"""Times one shuffle of 64-byte rows in 60,000 partitions: prefetched into memory, prefetched to disk, and read from the sources.

The modes alternate on one cluster, after a round that warms it. Exits with 1 if a checksum differs from that of the query without a shuffle.
"""
import collections
import sys

import harness

COLUMNS = "abcdefgh"


def parse_options():
    parser = harness.create_parser(__doc__)
    parser.add_argument("--rows", type=int, default=20_000_000)
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--worker-heap", default="2g")
    parser.add_argument("--modes", default="auto,disk,never", help="values of shuffle.prefetch")
    parser.add_argument("--rounds", type=int, default=3)
    return parser.parse_args()


def create_query(row_count, hint):
    hashes = ", ".join(f"XXHASH64(id + {index}) {name}" for index, name in enumerate(COLUMNS))
    return (f"SELECT COUNT(*), SUM(SHIFTRIGHTUNSIGNED({' ^ '.join(COLUMNS)}, 36)) "
            f"FROM (SELECT {hint} * FROM (SELECT {hashes} FROM range(0, {row_count}, 1, 2000)))")


def main():
    options = parse_options()
    results = collections.defaultdict(list)
    with harness.Cluster(options, "large-shuffle", options.workers, 1, options.worker_heap) as cluster:
        expected = cluster.fetch_rows(cluster.run_job(create_query(options.rows, "")))
        for _ in range(options.rounds + 1):
            for mode in options.modes.split(","):
                status = cluster.run_job(create_query(options.rows, "/*+ REPARTITION(60000, a) */"), settings={"checkpoint": "never", "shuffle.prefetch": mode})
                actual = cluster.fetch_rows(status)
                if status["state"] != "SUCCEEDED" or actual != expected:
                    sys.exit(f"{mode}: expected {expected}, actual {actual}")
                results[mode].append(status)
    for mode, statuses in results.items():
        print(f"{mode}: wall s {[round(status['wall_seconds'], 2) for status in statuses[1:]]}, CPU s {[round(status['cpu_seconds'], 1) for status in statuses[1:]]}, "
              f"wrote {statuses[-1]['stages'][0]['output_bytes'] / 1e6:.0f} MB, read {statuses[-1]['stages'][1]['shuffle_read_bytes'] / 1e6:.0f} MB")


if __name__ == "__main__":
    main()
