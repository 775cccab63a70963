-- S3 cannot replace a directory atomically, so a reader must wait for _SUCCESS.
INSERT OVERWRITE DIRECTORY '${exports}/revenue' USING csv OPTIONS (header true, atomic false)
SELECT /*+ COALESCE(1) */ to_date(order_ts) AS day, campaign_id, count(*) AS order_count, sum(revenue) AS revenue
FROM attributed_orders
WHERE status = 'completed'
GROUP BY ALL;
