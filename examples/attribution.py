"""The job of attribution.sql as a DataFrame program.

Usage: python attribution.py sc://localhost:15002 LOG_DIRECTORY [--unseeded]
"""

import argparse

from pyspark.sql import SparkSession, Window
from pyspark.sql import functions as F

SALT_COUNT = 64
CLICK_COLUMNS = [
    "click_id", "visitor_id", "campaign_id", "channel", "country", "landing_url", "cost_micros", "click_ts",
]


def attribute_clicks(clicks, orders, hot_visitors, salts, draw):
    """Credits each completed order to the visitor's latest click in the 7 days before it."""
    unique_clicks = clicks.where("is_valid").select(CLICK_COLUMNS).distinct()
    is_hot = hot_visitors.visitor_id.isNotNull()
    salted_clicks = unique_clicks.join(hot_visitors, "visitor_id", "left").select(
        *CLICK_COLUMNS,
        F.when(is_hot, F.floor(draw * SALT_COUNT).cast("int")).otherwise(0).alias("salt"),
        F.expr("stage_attempt_id()").alias("attempt_tag"),
    )
    salted_orders = (
        orders.where(F.col("status") == "completed")
        .join(hot_visitors.crossJoin(salts), "visitor_id", "left")
        .select("order_id", "visitor_id", "order_ts", "revenue", F.coalesce("salt", F.lit(0)).alias("salt"))
    )
    latest_first = Window.partitionBy("order_id").orderBy(F.desc("click_ts"), F.desc("click_id"))
    credits = (
        salted_clicks.join(salted_orders, ["visitor_id", "salt"])
        .where(F.col("click_ts") <= F.col("order_ts"))
        .where(F.col("click_ts") > F.col("order_ts") - F.expr("INTERVAL '7' DAY"))
        .withColumn("touch_rank", F.row_number().over(latest_first))
        .where(F.col("touch_rank") == 1)
        .groupBy("visitor_id", "salt", "click_id")
        .agg(
            F.count("*").alias("order_count"),
            F.sum("revenue").alias("revenue"),
            F.min("attempt_tag").alias("min_attempt_tag"),
            F.max("attempt_tag").alias("max_attempt_tag"),
        )
    )
    return salted_clicks.join(credits, ["visitor_id", "salt", "click_id"], "left").select(
        *CLICK_COLUMNS, "order_count", "revenue", "salt", "attempt_tag", "min_attempt_tag", "max_attempt_tag"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("url")
    parser.add_argument("log_directory", help="an absolute path or URI, as lineal generate writes it")
    parser.add_argument("--unseeded", action="store_true", help="draw new salts in each attempt, as the SQL does")
    options = parser.parse_args()
    spark = SparkSession.builder.remote(options.url).getOrCreate()
    tables = [
        spark.read.parquet(f"{options.log_directory}/{name}") for name in ("clicks", "orders", "hot_visitors", "salts")
    ]
    # PySpark gives F.rand() a seed.
    draw = F.expr("rand()") if options.unseeded else F.rand()
    attribute_clicks(*tables, draw).writeTo("attributed_clicks").createOrReplace()


if __name__ == "__main__":
    main()
