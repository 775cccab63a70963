"""Writes one table to OUTPUT_DIRECTORY in small pages, and in one page per column in several forms."""
import random
import sys

import pyarrow as pa
import pyarrow.parquet as pq

(output_directory,) = sys.argv[1:]
ROW_COUNT = 72_000
generator = random.Random(1)


def generate_text():
    # One value is longer than the read-ahead of a streamed page.
    length = 100_000 if generator.random() < 0.0002 else generator.randrange(150)
    return None if generator.random() < 0.1 else "https://example.com/" + generator.randbytes(length).hex()


table = pa.table({
    "text": [generate_text() for _ in range(ROW_COUNT)],
    "numbers": [[generator.getrandbits(63) for _ in range(generator.randrange(32))] for _ in range(ROW_COUNT)],
})
pq.write_table(table, f"{output_directory}/small.parquet", data_page_size=1 << 16)
for name, codec, version, text_encoding, number_encoding in [
    ("zstd", "zstd", "1.0", "PLAIN", "PLAIN"),
    ("snappy", "snappy", "1.0", "PLAIN", "DELTA_BINARY_PACKED"),
    ("none", "none", "1.0", "DELTA_BYTE_ARRAY", "BYTE_STREAM_SPLIT"),
    ("zstd_v2", "zstd", "2.0", "DELTA_LENGTH_BYTE_ARRAY", "DELTA_BINARY_PACKED"),
    ("snappy_v2", "snappy", "2.0", "DELTA_BYTE_ARRAY", "PLAIN"),
]:
    pq.write_table(table, f"{output_directory}/{name}.parquet", compression=codec, data_page_version=version,
                   data_page_size=1 << 30, max_rows_per_page=ROW_COUNT, use_dictionary=False,
                   column_encoding={"text": text_encoding, "numbers.list.element": number_encoding})
