"""Writes UNIT.parquet to OUTPUT_DIRECTORY for each Arrow time unit, with durations of 2, 3, 4 and 5 seconds."""
import sys
from datetime import timedelta

import pyarrow as pa
import pyarrow.parquet as pq

for unit in ("s", "ms", "us", "ns"):
    duration = pa.duration(unit)
    table = pa.table({
        "id": pa.array([7], pa.int64()),
        "d": pa.array([timedelta(seconds=2)], duration),
        "a": pa.array([[timedelta(seconds=3)]], pa.list_(duration)),
        "s": pa.array([{"n": 1, "d": timedelta(seconds=4)}], pa.struct([("n", pa.int64()), ("d", duration)])),
        "m": pa.array([[("k", timedelta(seconds=5))]], pa.map_(pa.string(), duration)),
    })
    pq.write_table(table, f"{sys.argv[1]}/{unit}.parquet")
pq.write_table(pa.table({"d": pa.array([1001], pa.duration("ns"))}), f"{sys.argv[1]}/fraction.parquet")
renamed_map = pa.map_(pa.field("keys", pa.duration("ms"), False), pa.field("values", pa.duration("s")))
pq.write_table(pa.table({"m": pa.array([[(1, 2)]], renamed_map)}), f"{sys.argv[1]}/renamed_map.parquet")
