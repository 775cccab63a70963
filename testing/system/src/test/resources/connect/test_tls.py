"""Takes the server's certificate as its argument."""

import os
import sys

os.environ["GRPC_DEFAULT_SSL_ROOTS_FILE_PATH"] = sys.argv[1]
os.environ["SPARK_REMOTE"] += ";use_ssl=true"

from pyspark.sql import SparkSession

print(SparkSession.builder.getOrCreate().sql("SELECT 6 * 7").collect()[0][0])
