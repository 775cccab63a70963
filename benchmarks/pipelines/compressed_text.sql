-- Parses URLs and user agents of gzip CSV logs.
SELECT REGEXP_EXTRACT(user_agent, 'build ([0-9]+)', 1) AS build, LOWER(country) AS country,
       COUNT(*) AS click_count, SUM(cost_micros) AS cost,
       MAX(CAST(SPLIT_PART(landing_url, '=', 2) AS INT)) AS last_campaign, MIN(click_ts) AS first_ts
FROM click_logs
WHERE is_valid AND landing_url LIKE '%/p/1%'
GROUP BY REGEXP_EXTRACT(user_agent, 'build ([0-9]+)', 1), LOWER(country)
