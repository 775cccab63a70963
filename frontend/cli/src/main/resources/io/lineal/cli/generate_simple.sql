-- Every value is a hash of the row index, a stream number and the seed, so any task can be rerun.
-- The seed is hashed as an INT if it fits in one, and otherwise as a BIGINT.
-- A Zipf(1) draw over n values is FLOOR(POW(n + 1, u)) - 1 for a uniform u in [0, 1).
INSERT OVERWRITE clicks
WITH deliveries AS (
  -- 2% of the rows redeliver a click from anywhere in the log.
  SELECT CASE WHEN PMOD(XXHASH64(id, 13L, ${seed}), 50) = 0 THEN PMOD(XXHASH64(id, 14L, ${seed}), ${click_count})
              ELSE id END AS i
  FROM range(${click_count})
),
draws AS (
  SELECT i,
         CASE WHEN PMOD(XXHASH64(i, 2L, ${seed}), 200) = 0 THEN NULL
              WHEN PMOD(XXHASH64(i, 3L, ${seed}), 5) = 0
                THEN FLOOR(POW(1001, SHIFTRIGHTUNSIGNED(XXHASH64(i, 4L, ${seed}), 11) / 9007199254740992)) - 1
              ELSE PMOD(XXHASH64(i, 4L, ${seed}), ${visitor_count}) END AS visitor,
         FLOOR(POW(20001, SHIFTRIGHTUNSIGNED(XXHASH64(i, 5L, ${seed}), 11) / 9007199254740992)) - 1 AS campaign,
         FLOOR(POW(7, SHIFTRIGHTUNSIGNED(XXHASH64(i, 6L, ${seed}), 11) / 9007199254740992)) AS channel,
         FLOOR(POW(12, SHIFTRIGHTUNSIGNED(XXHASH64(i, 7L, ${seed}), 11) / 9007199254740992)) AS country,
         FLOOR(POW(500001, SHIFTRIGHTUNSIGNED(XXHASH64(i, 8L, ${seed}), 11) / 9007199254740992)) - 1 AS product,
         FLOOR(POW(3001, SHIFTRIGHTUNSIGNED(XXHASH64(i, 9L, ${seed}), 11) / 9007199254740992)) - 1 AS build
  FROM deliveries
)
SELECT SHIFTRIGHTUNSIGNED(XXHASH64(i, 1L, ${seed}), 1) AS click_id,
       CASE WHEN visitor IS NOT NULL THEN SHIFTRIGHTUNSIGNED(XXHASH64(visitor, 0L, ${seed}), 1) END AS visitor_id,
       CAST(campaign AS INT) AS campaign_id,
       ELEMENT_AT(ARRAY('search', 'social', 'display', 'video', 'email', 'affiliate'), CAST(channel AS INT)) AS channel,
       ELEMENT_AT(ARRAY('US', 'GB', 'DE', 'FR', 'BR', 'IN', 'JP', 'CA', 'AU', 'MX', NULL), CAST(country AS INT)) AS country,
       CONCAT('https://shop.example/p/', CAST(product AS STRING), '?utm_campaign=', CAST(campaign AS STRING)) AS landing_url,
       CONCAT('Mozilla/5.0 (compatible; build ', CAST(build AS STRING), ') AppleWebKit/537.36 Safari/537.36') AS user_agent,
       10000 + PMOD(XXHASH64(i, 10L, ${seed}), 2000000) AS cost_micros,
       -- 1796083200000 is 2026-12-01, and 2592000000 is 30 days, in milliseconds.
       CAST(TIMESTAMP_MILLIS(1796083200000 + PMOD(XXHASH64(i, 11L, ${seed}), 2592000000)) AS TIMESTAMP_NTZ) AS click_ts,
       PMOD(XXHASH64(i, 12L, ${seed}), 100) >= 3 AS is_valid
FROM draws;

INSERT OVERWRITE orders
SELECT SHIFTRIGHTUNSIGNED(XXHASH64(id, 20L, ${seed}), 1) AS order_id,
       CASE WHEN PMOD(XXHASH64(id, 21L, ${seed}), 100) <> 0
            THEN SHIFTRIGHTUNSIGNED(XXHASH64(PMOD(XXHASH64(id, 22L, ${seed}), ${visitor_count}), 0L, ${seed}), 1) END AS visitor_id,
       CAST(TIMESTAMP_MILLIS(1796083200000 + PMOD(XXHASH64(id, 23L, ${seed}), 2592000000)) AS TIMESTAMP_NTZ) AS order_ts,
       CAST(CAST(198 + FLOOR(POW(100001, SHIFTRIGHTUNSIGNED(XXHASH64(id, 24L, ${seed}), 11) / 9007199254740992))
                 AS DECIMAL(12, 0)) * 0.01 AS DECIMAL(12, 2)) AS revenue,
       CASE PMOD(XXHASH64(id, 25L, ${seed}), 20) WHEN 0 THEN 'refunded' WHEN 1 THEN 'cancelled' ELSE 'completed' END AS status
FROM range(${order_count});

INSERT OVERWRITE hot_visitors
SELECT SHIFTRIGHTUNSIGNED(XXHASH64(id, 0L, ${seed}), 1) AS visitor_id FROM range(1000);

INSERT OVERWRITE salts
SELECT CAST(id AS INT) AS salt FROM range(64);
