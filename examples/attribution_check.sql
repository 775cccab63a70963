-- Compares attributed_clicks with the same attribution computed without salts.
-- A correct output has no difference and one attempt tag.
WITH unique_clicks AS (
  SELECT DISTINCT click_id, visitor_id, campaign_id, channel, country, landing_url, cost_micros, click_ts
  FROM clicks
  WHERE is_valid
),
touches AS (
  SELECT c.click_id, o.revenue,
         ROW_NUMBER() OVER (PARTITION BY o.order_id ORDER BY c.click_ts DESC, c.click_id DESC) AS touch_rank
  FROM orders o
  JOIN clicks c ON c.visitor_id = o.visitor_id
  WHERE c.is_valid AND o.status = 'completed' AND c.click_ts <= o.order_ts AND c.click_ts > o.order_ts - INTERVAL '7' DAY
),
credits AS (
  SELECT click_id, COUNT(*) AS order_count, SUM(revenue) AS revenue FROM touches WHERE touch_rank = 1 GROUP BY click_id
),
signed_rows AS (
  SELECT XXHASH64(c.click_id, visitor_id, campaign_id, channel, country, landing_url, cost_micros, click_ts,
                  order_count, revenue) AS row_hash, 1 AS weight
  FROM unique_clicks c LEFT JOIN credits r ON c.click_id = r.click_id
  UNION ALL
  SELECT XXHASH64(click_id, visitor_id, campaign_id, channel, country, landing_url, cost_micros, click_ts,
                  order_count, revenue), -1
  FROM attributed_clicks
),
differences AS (
  SELECT COUNT(*) AS difference_count FROM (SELECT row_hash FROM signed_rows GROUP BY row_hash HAVING SUM(weight) <> 0) d
),
tags AS (
  SELECT attempt_tag AS tag FROM attributed_clicks
  UNION ALL SELECT min_attempt_tag FROM attributed_clicks
  UNION ALL SELECT max_attempt_tag FROM attributed_clicks
),
tag_counts AS (
  SELECT COUNT(tag) AS attempt_tag_count FROM (SELECT DISTINCT tag FROM tags) t
)
SELECT difference_count, attempt_tag_count FROM differences CROSS JOIN tag_counts;
