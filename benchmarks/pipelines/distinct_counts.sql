-- Daily reach with three distinct counts.
SELECT CAST(click_ts AS DATE) AS click_date, channel, country,
       COUNT(DISTINCT visitor_id) AS visitor_count, COUNT(DISTINCT campaign_id) AS campaign_count,
       COUNT(DISTINCT landing_url) AS page_count, COUNT(*) AS click_count
FROM clicks
GROUP BY CAST(click_ts AS DATE), channel, country
