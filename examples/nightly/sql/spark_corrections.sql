-- Another team's job, which stays on Spark.
DELETE FROM clicks WHERE landing_url LIKE '%utm_source=crawler%';
UPDATE orders SET status = 'review' WHERE revenue > 180 AND status = 'completed' AND to_date(order_ts) = DATE '${day}';
