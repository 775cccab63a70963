-- Cost per landing page and browser, joined with each page's total: long string keys with many groups.
WITH cells AS (
  SELECT landing_url, user_agent, COUNT(*) AS click_count, SUM(cost_micros) AS cost
  FROM clicks GROUP BY landing_url, user_agent
),
pages AS (
  SELECT landing_url, SUM(cost_micros) AS page_cost FROM clicks WHERE is_valid GROUP BY landing_url
)
SELECT c.landing_url, c.user_agent, c.click_count, c.cost, p.page_cost
FROM cells c JOIN pages p ON c.landing_url = p.landing_url
WHERE c.click_count > 1
