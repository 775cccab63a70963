-- Spark's row-level statements write delete files, which Lineal's scans apply.
CREATE TABLE clicks (
  click_id BIGINT NOT NULL, visitor_id STRING, campaign_id INT, landing_url STRING, cost_micros BIGINT, click_ts TIMESTAMP)
USING iceberg PARTITIONED BY (days(click_ts), bucket(2, visitor_id))
TBLPROPERTIES ('write.delete.mode' = 'merge-on-read');

CREATE TABLE orders (order_id BIGINT NOT NULL, visitor_id STRING, status STRING, revenue DECIMAL(12, 2), order_ts TIMESTAMP)
USING iceberg PARTITIONED BY (months(order_ts))
TBLPROPERTIES ('write.update.mode' = 'merge-on-read');

CREATE TABLE attributed_orders (
  order_id BIGINT, visitor_id STRING, status STRING, revenue DECIMAL(12, 2), order_ts TIMESTAMP, click_id BIGINT, campaign_id INT)
USING iceberg PARTITIONED BY (days(order_ts));

CREATE TABLE rejected_lines (line STRING, day DATE) USING iceberg PARTITIONED BY (day);
