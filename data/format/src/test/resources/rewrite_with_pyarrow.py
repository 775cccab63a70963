"""Reads the Parquet file SOURCE and writes it to OUTPUT_DIRECTORY in each form that pyarrow offers."""
import sys

import pyarrow.parquet as pq

source, output_directory = sys.argv[1:]
table = pq.read_table(source, page_checksum_verification=True)
integers = ["tiny", "small", "number", "big", "day", "instant", "numbers.list.element"]
strings = ["text", "bytes", "matrix.list.element.list.element"]
encoded = pq.read_table(source, read_dictionary=["text", "bytes"])
assert all(encoded[name].cast(table[name].type).equals(table[name]) for name in ["text", "bytes"])


def select_encodings(**columns_by_encoding):
    encodings = {column: encoding for encoding, columns in columns_by_encoding.items() for column in columns}
    return dict(use_dictionary=False, column_encoding=encodings)


OPTIONS_BY_NAME = {
    "default": {},
    "small_pages": dict(data_page_size=512, write_batch_size=50, dictionary_pagesize_limit=2000, row_group_size=3000,
                        write_page_index=True, write_page_checksum=True, compression="zstd"),
    "version_2_pages": dict(data_page_version="2.0", data_page_size=4096, write_page_checksum=True, compression="gzip"),
    "delta": dict(compression="lz4", **select_encodings(
        DELTA_BINARY_PACKED=integers, DELTA_BYTE_ARRAY=strings + ["decimal38"], RLE=["flag"])),
    "split": dict(compression="none", data_page_version="2.0", **select_encodings(
        BYTE_STREAM_SPLIT=integers + ["single", "dual", "decimal38"], DELTA_LENGTH_BYTE_ARRAY=strings)),
    "legacy": dict(use_compliant_nested_type=False, store_decimal_as_integer=True, write_statistics=False),
}
for name, options in OPTIONS_BY_NAME.items():
    pq.write_table(table, f"{output_directory}/{name}.parquet", **options)
pq.write_table(table.select(["instant"]), f"{output_directory}/int96.pq", use_deprecated_int96_timestamps=True)
pq.write_table(table.select(["instant"]), f"{output_directory}/millis.pq", coerce_timestamps="ms")
