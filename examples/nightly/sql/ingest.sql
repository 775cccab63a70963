-- Loads one day of gzip JSON logs. The clicks stay on the branch audit until publish.sql has checked them.
CREATE OR REPLACE TEMPORARY VIEW raw_clicks (
  click_id BIGINT, visitor_id STRING, campaign_id INT, landing_url STRING, cost_micros BIGINT, click_ts TIMESTAMP,
  _corrupt_record STRING)
USING json OPTIONS (path '${logs}/clicks/${day}', mode 'PERMISSIVE', max_malformed_rows 20);

-- Only Spark needs this: without it, a query validates only the columns that it selects.
CACHE TABLE raw_clicks;

CREATE OR REPLACE TEMPORARY VIEW raw_orders (
  order_id BIGINT, visitor_id STRING, status STRING, revenue DECIMAL(12, 2), order_ts TIMESTAMP)
USING json OPTIONS (path '${logs}/orders/${day}', mode 'FAILFAST');

ALTER TABLE clicks CREATE OR REPLACE BRANCH audit;

INSERT INTO ${namespace}.clicks.branch_audit (click_id, visitor_id, campaign_id, landing_url, cost_micros, click_ts)
SELECT DISTINCT click_id, visitor_id, campaign_id, landing_url, cost_micros, click_ts
FROM raw_clicks
WHERE _corrupt_record IS NULL;

INSERT OVERWRITE rejected_lines PARTITION (day = '${day}')
SELECT _corrupt_record FROM raw_clicks WHERE _corrupt_record IS NOT NULL;

-- An order, or its cancellation, arrives up to 3 days late.
MERGE INTO orders t USING raw_orders s
ON t.order_id = s.order_id AND t.order_ts >= DATE '${day}' - INTERVAL 3 DAYS
WHEN MATCHED THEN UPDATE SET *
WHEN NOT MATCHED THEN INSERT *;
