-- Credits each order to the visitor's latest click in the 7 days before it.
-- The previous 3 days are computed again, because their orders may have changed.
SET spark.sql.sources.partitionOverwriteMode = dynamic;

INSERT OVERWRITE attributed_orders
SELECT order_id, visitor_id, status, revenue, order_ts, click_id, campaign_id
FROM (
  SELECT o.*, c.click_id, c.campaign_id,
         row_number() OVER (PARTITION BY o.order_id ORDER BY c.click_ts DESC, c.click_id DESC) AS touch_rank
  FROM orders o
  LEFT JOIN clicks c
    ON c.visitor_id = o.visitor_id
   AND c.click_ts <= o.order_ts AND c.click_ts > o.order_ts - INTERVAL 7 DAYS
   AND c.click_ts > DATE '${day}' - INTERVAL 10 DAYS
  WHERE to_date(o.order_ts) BETWEEN date_sub(DATE '${day}', 3) AND DATE '${day}')
WHERE touch_rank = 1;
