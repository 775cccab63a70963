"""Copies the Parquet file of the first argument to the path of the second, through pyarrow."""
import sys

import pyarrow.parquet

pyarrow.parquet.write_table(pyarrow.parquet.read_table(sys.argv[1], page_checksum_verification=True), sys.argv[2])
