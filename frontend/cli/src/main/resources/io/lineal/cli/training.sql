-- The start-up cache's training: one statement for each common shape of a pipeline. It must not contain
-- the attribution job, which is the benchmark.

-- Deduplication and an outer join with an aggregate, which copy wide rows.
INSERT OVERWRITE enriched_clicks
SELECT c.*, o.order_count, o.revenue, o.first_order_ts, o.last_order_ts
FROM (SELECT DISTINCT * EXCEPT (user_agent, is_valid) FROM clicks WHERE is_valid) c
LEFT JOIN (SELECT visitor_id, COUNT(*) AS order_count, SUM(revenue) AS revenue,
                  MIN(order_ts) AS first_order_ts, MAX(order_ts) AS last_order_ts
           FROM orders WHERE status <> 'cancelled' GROUP BY visitor_id) o ON c.visitor_id = o.visitor_id;

-- An as-of join, whose matches return to the rows of a shared view.
INSERT OVERWRITE return_visits
WITH visits AS (SELECT DISTINCT * EXCEPT (user_agent, is_valid) FROM clicks WHERE is_valid),
next_visits AS (
  SELECT v.visitor_id, v.click_id, o.order_id, o.revenue,
         ROW_NUMBER() OVER (PARTITION BY o.order_id ORDER BY v.click_ts, v.click_id) AS position
  FROM orders o JOIN visits v
  ON o.visitor_id = v.visitor_id AND v.click_ts > o.order_ts AND v.click_ts < o.order_ts + INTERVAL '10' DAY)
SELECT v.*, n.order_id, n.revenue
FROM visits v LEFT JOIN next_visits n ON v.visitor_id = n.visitor_id AND v.click_id = n.click_id AND n.position = 1;

-- A random stage with a broadcast join and two consumers, and composite keys.
CREATE TEMPORARY VIEW assignments AS
SELECT click_id, c.visitor_id, campaign_id, cost_micros, click_ts,
       CASE WHEN h.visitor_id IS NOT NULL THEN -1 ELSE CAST(RAND() * 3 AS INT) END AS experiment_group
FROM clicks c LEFT JOIN hot_visitors h ON c.visitor_id = h.visitor_id;

INSERT OVERWRITE experiment_costs
SELECT a.*, COALESCE(t.total_cost, 0) AS total_cost
FROM assignments a LEFT JOIN (
  SELECT visitor_id, experiment_group, SUM(cost_micros) AS total_cost
  FROM assignments WHERE campaign_id % 4 = 0 GROUP BY visitor_id, experiment_group) t
ON a.visitor_id = t.visitor_id AND a.experiment_group = t.experiment_group;

-- Window functions and a sort.
INSERT OVERWRITE order_history
SELECT order_id, visitor_id, LAG(order_ts) OVER visitor_orders AS previous_order_ts,
       SUM(revenue) OVER visitor_orders AS running_revenue
FROM orders WINDOW visitor_orders AS (PARTITION BY visitor_id ORDER BY order_ts)
ORDER BY running_revenue;
