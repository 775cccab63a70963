"""Writes clicks in three years of hourly partitions, as a directory and as an Iceberg table. All files are hard links to one."""
import datetime
import io
import json
import os
import shutil
import uuid
import zlib

import pyarrow
import pyarrow.parquet
from pyiceberg import manifest
from pyiceberg.avro.decoder import new_decoder
from pyiceberg.avro.encoder import BinaryEncoder
from pyiceberg.io.pyarrow import PyArrowFileIO, _pyarrow_to_schema_without_ids, parquet_file_to_data_file, schema_to_pyarrow
from pyiceberg.partitioning import PartitionField, PartitionSpec
from pyiceberg.schema import assign_fresh_schema_ids
from pyiceberg.table.metadata import new_table_metadata
from pyiceberg.table.sorting import UNSORTED_SORT_ORDER
from pyiceberg.transforms import IdentityTransform
from pyiceberg.typedef import Record

import harness

DAYS = [str(datetime.date(2024, 1, 1) + datetime.timedelta(index)) for index in range(1095)]


def compress_manifest(content):
    """Returns an uncompressed Avro container as one deflate block."""
    sync_marker = content[-16:]
    header, *blocks, _ = content.split(sync_marker)
    records, record_count = [], 0
    for block in blocks:
        decoder = new_decoder(block)
        record_count += decoder.read_int()
        records.append(decoder.read_bytes())
    encoder = BinaryEncoder(buffer := io.BytesIO())
    encoder.write_int(record_count)
    encoder.write_bytes(zlib.compress(b"".join(records), 1, -15))
    return header.replace(b"avro.codec\x08null", b"avro.codec\x0edeflate") + sync_marker + buffer.getvalue() + sync_marker


def write_iceberg_table(input_directory, input_uri, day_names, schema, template_path):
    """Writes one manifest per day, with the metrics of the first 100 columns, which is Iceberg's default."""
    directory, file_io = input_directory / "iceberg/metadata", PyArrowFileIO()
    directory.mkdir(parents=True)
    day_file_count = len(day_names)
    spec = PartitionSpec(*(PartitionField(schema.find_field(name).field_id, 1000 + index, IdentityTransform(), name) for index, name in enumerate(("dt", "hour"))))
    template = parquet_file_to_data_file(file_io, new_table_metadata(schema, PartitionSpec(), UNSORTED_SORT_ORDER, "unused"), str(template_path))
    metrics = {name: {key: value for key, value in getattr(template, name).items() if key <= 100}
               for name in ("column_sizes", "value_counts", "null_value_counts", "lower_bounds", "upper_bounds")}
    with manifest.write_manifest(2, spec, schema, file_io.new_output(f"{directory}/template"), 1, "null") as writer:
        for index, name in enumerate(day_names):
            writer.add(manifest.ManifestEntry.from_args(status=manifest.ManifestEntryStatus.ADDED, snapshot_id=1, data_file=manifest.DataFile.from_args(
                content=manifest.DataFileContent.DATA, file_path=f"{input_uri}/directory/dt={DAYS[0]}/{name}", file_format=manifest.FileFormat.PARQUET,
                partition=Record(DAYS[0], index * 24 // day_file_count), record_count=template.record_count,
                file_size_in_bytes=template.file_size_in_bytes, **metrics)))
    content, manifests = (directory / "template").read_bytes(), []
    for day in DAYS:
        byte_count = (directory / f"{day}.avro").write_bytes(compress_manifest(content.replace(DAYS[0].encode(), day.encode())))
        bounds = [(day.encode(), day.encode()), ((0).to_bytes(4, "little"), (23).to_bytes(4, "little"))]
        manifests.append(manifest.ManifestFile.from_args(
            manifest_path=f"{input_uri}/iceberg/metadata/{day}.avro", manifest_length=byte_count, partition_spec_id=0, content=manifest.ManifestContent.DATA,
            sequence_number=1, min_sequence_number=1, added_snapshot_id=1, added_files_count=day_file_count, existing_files_count=0, deleted_files_count=0,
            added_rows_count=day_file_count * template.record_count, existing_rows_count=0, deleted_rows_count=0,
            partitions=[manifest.PartitionFieldSummary(False, False, lower, upper) for lower, upper in bounds]))
    with manifest.write_manifest_list(2, file_io.new_output(f"{directory}/list.avro"), 1, None, 1, "deflate") as writer:
        writer.add_manifests(manifests)
    metadata = json.loads(new_table_metadata(schema, spec, UNSORTED_SORT_ORDER, f"{input_uri}/iceberg").model_dump_json())
    (directory / "v1.metadata.json").write_text(json.dumps(metadata | {
        "last-sequence-number": 1, "current-snapshot-id": 1, "refs": {"main": {"snapshot-id": 1, "type": "branch"}},
        "snapshots": [{"snapshot-id": 1, "sequence-number": 1, "timestamp-ms": metadata["last-updated-ms"], "schema-id": 0,
                       "manifest-list": f"{input_uri}/iceberg/metadata/list.avro", "summary": {"operation": "append"}}]}))


def write_input(source_directory, input_directory, input_uri, file_count, file_row_count):
    """Returns the paths of one day's files."""
    day_file_count = -(-file_count // len(DAYS))
    day_names = [f"hour={index * 24 // day_file_count}/part-{index:05}-{uuid.uuid4()}-c000.zstd.parquet" for index in range(day_file_count)]
    for name in harness.INPUT_TABLES[1:]:
        shutil.copytree(source_directory / name, input_directory / name)
    rows = pyarrow.parquet.read_table(source_directory / "clicks").slice(0, file_row_count)
    schema = assign_fresh_schema_ids(_pyarrow_to_schema_without_ids(pyarrow.schema([*rows.schema, ("dt", "string"), ("hour", "int32")])))
    (template_path := input_directory / "clicks/template.parquet").parent.mkdir()
    pyarrow.parquet.write_table(rows.cast(pyarrow.schema(list(schema_to_pyarrow(schema))[:-2])), template_path, compression="zstd", store_schema=False)
    for day in DAYS:
        for hour in {name.split("/")[0] for name in day_names}:
            os.makedirs(f"{input_directory}/directory/dt={day}/{hour}")
        for name in day_names:
            os.link(template_path, f"{input_directory}/directory/dt={day}/{name}")
    write_iceberg_table(input_directory, input_uri, day_names, schema, template_path)
    print(f"{day_file_count * len(DAYS)} files of {template_path.stat().st_size} bytes and {rows.num_columns} columns")
    return day_names
