"""Writes the tables that PyIcebergTest reads. Arguments: the catalog URL and a scratch directory."""

import sys
from datetime import time

import pyarrow as pa
import pyarrow.parquet as pq
from pyiceberg.catalog.rest import RestCatalog
from pyiceberg.transforms import BucketTransform
from pyiceberg.types import LongType, StringType

catalog = RestCatalog("test", uri=sys.argv[1], **{"py-io-impl": "pyiceberg.io.pyarrow.PyArrowFileIO"})


def create_table(name, rows):
    return catalog.create_table(f"analytics.{name}", rows.schema)


rows = pa.table({"id": pa.array([1, 2], pa.int32()), "region": ["eu", "us"], "note": ["dropped", "dropped"]})
evolved = create_table("evolved", rows)
evolved.update_spec().add_identity("region").commit()
evolved.append(rows)
evolved.update_schema().update_column("id", LongType()).rename_column("region", "area").delete_column("note").commit()
evolved.update_schema().add_column("note", StringType()).commit()
evolved.append(pa.table({"id": [1 << 40], "area": ["eu"], "note": ["new"]}))

map_type = pa.map_(pa.string(), pa.struct([("x", pa.int64()), ("y", pa.int64())]))
rows = pa.table({"m": pa.array([[("k", {"x": 1, "y": 2})], []], map_type), "s": [{"a": 1}, None]})
nested = create_table("nested", rows)
nested.append(rows)
nested.update_schema().delete_column("m.value.x").add_column(("s", "b"), LongType()).delete_column("s.a").commit()
nested.update_schema().rename_column("m.value.y", "x").commit()

rows = pa.table({"id": [5], "region": ["eu"]})
pq.write_table(rows, f"{sys.argv[2]}/plain.parquet")
create_table("imported", rows).add_files([f"{sys.argv[2]}/plain.parquet"])
renamed = create_table("imported_renamed", rows)
renamed.add_files([f"{sys.argv[2]}/plain.parquet"])
renamed.update_schema().rename_column("region", "area").commit()
create_table("bucketed", rows).update_spec().add_field("id", BucketTransform(4)).commit()

rows = pa.table({"id": [1], "at": [time(12)]})
create_table("with_time", rows).append(rows)

rows = pa.table([[1], ["eu"]], schema=pa.schema([pa.field("id", pa.int64(), nullable=False), ("region", pa.string())]))
create_table("t", rows).append(rows)

rows = pa.table({"a": pa.array([2**31 - 1], pa.uint32()), "b": pa.array([2**63 - 1], pa.uint64())})
create_table("unsigned", rows).append(rows)
