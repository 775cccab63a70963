-- The summary that AttributionReference predicts. The last column is 1 if all attempt tags agree.
-- Replace the 1 after the remainder operator by the value of --sample-interval.
SELECT COUNT(*) AS row_count, COUNT(order_count) AS credited_click_count, CAST(SUM(revenue) * 100 AS BIGINT) AS total_cents,
       SUM(SHIFTRIGHTUNSIGNED(XXHASH64(click_id, visitor_id, CAST(campaign_id AS BIGINT), channel, country, landing_url,
                                       cost_micros, click_ts, order_count, CAST(revenue * 100 AS BIGINT)), 36))
         FILTER (WHERE UNIX_MILLIS(CAST(click_ts AS TIMESTAMP)) % 1 = 0) AS checksum,
       CAST(LEAST(MIN(attempt_tag), MIN(min_attempt_tag)) = GREATEST(MAX(attempt_tag), MAX(max_attempt_tag)) AS INT) AS tags_agree
FROM attributed_clicks
