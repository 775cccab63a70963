"""Derive inputs of the main job that another writer has saved, or that have one very frequent visitor."""
import json
import os
import shutil
import subprocess
from pathlib import Path

import attribution
import common

SPARK_PROGRAM = """
import sys
from pyspark.sql import SparkSession
spark = (SparkSession.builder.master("local[8]").config("spark.driver.memory", "12g").config("spark.ui.enabled", "false")
         .config("spark.driver.host", "127.0.0.1").getOrCreate())
spark.read.parquet(sys.argv[1]).write.mode("overwrite").parquet(sys.argv[2])
"""
# The usual reference enumerates each visitor's pairs of clicks and orders, which would not end.
AS_OF_REFERENCE_QUERY = """
WITH unique_clicks AS (SELECT DISTINCT * EXCLUDE (is_valid, user_agent) FROM '{data}/clicks/*.parquet' WHERE is_valid),
latest_clicks AS (SELECT visitor_id, click_ts, max(click_id) AS click_id FROM unique_clicks GROUP BY ALL),
credits AS (
  SELECT click_id, count(*) AS order_count, sum(revenue) AS revenue
  FROM (FROM '{data}/orders/*.parquet' WHERE status = 'completed') o
  ASOF JOIN latest_clicks c ON c.visitor_id = o.visitor_id AND o.order_ts >= c.click_ts
  WHERE c.click_ts > o.order_ts - INTERVAL 7 DAY GROUP BY click_id)
SELECT * FROM unique_clicks LEFT JOIN credits USING (click_id)"""


def write_with_spark(source: Path, destination: Path) -> dict:
    """Use Spark's defaults: Snappy, pages of 1 MB and row groups of 128 MB."""
    python = subprocess.check_output([common.HOME / "bin" / "tools", "pyspark"], text=True).strip()
    for table in ("clicks", "orders"):
        subprocess.run([python, "-c", SPARK_PROGRAM, source / table, destination / table], check=True,
                       env=os.environ | {"PYSPARK_PYTHON": python, "SPARK_LOCAL_IP": "127.0.0.1"})
    return attribution.get_expected_summary(source)


def merge_visitors(source: Path, destination: Path) -> dict:
    """Give the clicks and orders of half of the visitors to one that hot_visitors does not list."""
    connection = attribution.connect()
    connection.execute("SET preserve_insertion_order = true")
    connection.execute(f"""
      CREATE TABLE merged AS SELECT min(visitor_id) AS id FROM '{source}/orders/*.parquet'
      WHERE visitor_id NOT IN (FROM '{source}/hot_visitors/*.parquet')""")
    for table in ("clicks", "orders"):
        (destination / table).mkdir(exist_ok=True)
        for path in (source / table).iterdir():
            (codec,) = connection.execute(f"SELECT any_value(compression) FROM parquet_metadata('{path}')").fetchone()
            connection.execute(f"""
              COPY (SELECT * REPLACE (if(hash(visitor_id) % 2 = 0, (FROM merged), visitor_id) AS visitor_id) FROM '{path}')
              TO '{destination / table / path.name}' (COMPRESSION {codec})""")
    return attribution.fetch_record(f"SELECT {attribution.SUMMARY_COLUMNS} FROM ({AS_OF_REFERENCE_QUERY.format(data=destination)})")


REWRITES = {"spark": write_with_spark, "skewed": merge_visitors}


def prepare_rewrite(source: Path, name: str) -> Path:
    destination = source.with_name(f"{source.name}-{name}")
    if not (destination / attribution.SUMMARY_FILE).exists():
        for table in ("hot_visitors", "salts"):
            shutil.copytree(source / table, destination / table, dirs_exist_ok=True)
        (destination / attribution.SUMMARY_FILE).write_text(json.dumps(REWRITES[name](source, destination)))
    return destination
