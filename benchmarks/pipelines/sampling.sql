-- Visitors' clicks are split at random into a 20% sample and the rest, then added up again, so that
-- the result does not depend on the draws and can be compared exactly.
WITH drawn AS (
  SELECT click_id, visitor_id, campaign_id, cost_micros, RANDOM() AS draw FROM clicks WHERE is_valid
),
arms AS (
  SELECT campaign_id, visitor_id, draw < 0.2 AS is_sampled, COUNT(*) AS click_count, SUM(cost_micros) AS cost
  FROM drawn GROUP BY campaign_id, visitor_id, draw < 0.2
),
buyers AS (
  SELECT visitor_id, SUM(revenue) AS revenue FROM orders WHERE status = 'completed' GROUP BY visitor_id
)
SELECT a.campaign_id, SUM(a.click_count) AS click_count, SUM(a.cost) AS cost, MAX(b.revenue) AS top_revenue
FROM arms a LEFT JOIN buyers b ON a.visitor_id = b.visitor_id
GROUP BY a.campaign_id
