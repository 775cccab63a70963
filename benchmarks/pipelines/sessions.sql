-- Sessions that end after 12 idle hours, with a running cost: three windows over skewed visitors.
WITH gaps AS (
  SELECT visitor_id, click_id, click_ts, cost_micros,
         CASE WHEN click_ts <= LAG(click_ts) OVER (PARTITION BY visitor_id ORDER BY click_ts, click_id) + INTERVAL '12' HOUR
              THEN 0 ELSE 1 END AS is_start
  FROM clicks WHERE is_valid AND visitor_id IS NOT NULL
),
numbered AS (
  SELECT visitor_id, click_ts, cost_micros,
         SUM(is_start) OVER (PARTITION BY visitor_id ORDER BY click_ts, click_id) AS session_number,
         MAX(cost_micros) OVER (PARTITION BY visitor_id ORDER BY click_ts, click_id ROWS BETWEEN 5 PRECEDING AND CURRENT ROW) AS recent_cost
  FROM gaps
)
SELECT visitor_id, CAST(session_number AS BIGINT) AS session_number, COUNT(*) AS click_count,
       MIN(click_ts) AS start_ts, MAX(recent_cost) AS peak_cost
FROM numbered GROUP BY visitor_id, session_number HAVING COUNT(*) > 2
