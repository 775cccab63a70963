-- Production-like logs. As in generate_simple.sql, every value is a hash of an index, a stream number and the seed,
-- and a Zipf(1) draw over n values is FLOOR(POW(n + 1, u)) - 1 for a uniform u in [0, 1).
-- Words are hexadecimal digits translated to letters. Visitors 0 to 999 are hot, and 1000 to 1199 are warm.
INSERT OVERWRITE clicks
WITH campaign_draws AS (
  SELECT id AS campaign,
         PMOD(XXHASH64(id, 30L, ${seed}), 4000) AS host,
         CAST(FLOOR(POW(7, SHIFTRIGHTUNSIGNED(XXHASH64(id, 31L, ${seed}), 11) / 9007199254740992)) AS INT) AS channel_number
  FROM range(20000)
),
campaigns AS (
  SELECT campaign, host,
         ELT(channel_number, 'search', 'social', 'display', 'video', 'email', 'affiliate') AS channel,
         TRANSLATE(SHA2(CONCAT_WS('/', host, 29, ${seed}), 256), '0123456789abcdef', 'etaoinsrhldcum--') AS words,
         CONCAT('https://', ELT(CAST(1 + PMOD(XXHASH64(host, 32L, ${seed}), 4) AS INT), 'www.', 'www.', 'shop.', ''),
                LEFT(TRANSLATE(MD5(CONCAT_WS('/', host, 33, ${seed})), '0123456789abcdef', 'etaoinsrhldcumpb'),
                     CAST(5 + PMOD(XXHASH64(host, 34L, ${seed}), 12) AS INT)),
                ELT(CAST(1 + PMOD(XXHASH64(host, 35L, ${seed}), 5) AS INT), '.com/', '.com/', '.de/', '.co.uk/', '.io/'),
                ELT(CAST(1 + PMOD(XXHASH64(host, 36L, ${seed}), 5) AS INT),
                    'products/', 'en-us/store/p/', 'lp/', 'blog/2026/', 'c/%D0%BA%D0%B0%D1%82/')) AS url_prefix,
         CASE WHEN PMOD(XXHASH64(host, 37L, ${seed}), 8) > 0 THEN
           CONCAT('utm_source=', ELT(channel_number, 'google&utm_medium=cpc', 'facebook&utm_medium=paid_social',
                                     'criteo&utm_medium=display', 'youtube&utm_medium=preroll', 'newsletter&utm_medium=email',
                                     'awin&utm_medium=affiliate'),
                  '&utm_campaign=', LEFT(TRANSLATE(MD5(CONCAT_WS('/', campaign, 38, ${seed})), '0123456789abcdef', 'etaoinsrhldcum__'),
                                         CAST(8 + PMOD(XXHASH64(campaign, 39L, ${seed}), 20) AS INT))) END AS utm_parameters,
         ELT(channel_number, 'gclid=Cj0K', 'fbclid=IwAR', 'dclid=', 'wbraid=', 'mc_eid=', 'irclickid=') AS token_prefix,
         CASE channel_number WHEN 1 THEN 56 WHEN 2 THEN 72 ELSE 36 END AS min_token_length
  FROM campaign_draws
),
deliveries AS (
  -- 1% of the rows redeliver one of the previous 2,000 clicks, and 1.5% any earlier click, usually in another file.
  SELECT CASE WHEN PMOD(XXHASH64(id, 13L, ${seed}), 200) < 2 THEN GREATEST(id - 1 - PMOD(XXHASH64(id, 14L, ${seed}), 2000), 0)
              WHEN PMOD(XXHASH64(id, 13L, ${seed}), 200) < 5 THEN PMOD(XXHASH64(id, 14L, ${seed}), id + 1)
              ELSE id END AS i
  FROM range(${click_count})
),
draws AS (
  SELECT i, PMOD(XXHASH64(i, 3L, ${seed}), 100) AS visitor_percentile,
         SHIFTRIGHTUNSIGNED(XXHASH64(i, 4L, ${seed}), 11) / 9007199254740992 AS visitor_draw,
         -- The offset of 20 flattens the head of the distribution, so that no campaign dominates.
         FLOOR(20 * POW(1001, SHIFTRIGHTUNSIGNED(XXHASH64(i, 5L, ${seed}), 11) / 9007199254740992)) - 20 AS campaign,
         FLOOR(POW(5001, SHIFTRIGHTUNSIGNED(XXHASH64(i, 8L, ${seed}), 11) / 9007199254740992)) AS page,
         FLOOR(POW(601, SHIFTRIGHTUNSIGNED(XXHASH64(i, 15L, ${seed}), 11) / 9007199254740992)) AS ad,
         MD5(CONCAT_WS('/', i, 1, ${seed})) AS digest
  FROM deliveries
),
keyed_clicks AS (
  SELECT d.*, channel, words, url_prefix, utm_parameters, token_prefix, min_token_length,
         CASE WHEN visitor_percentile < 2 THEN NULL
              WHEN visitor_percentile < 12 THEN FLOOR(POW(1001, visitor_draw)) - 1
              WHEN visitor_percentile < 17 THEN FLOOR(POW(201, visitor_draw)) + 999
              ELSE 1200 + FLOOR(visitor_draw * visitor_draw * ${visitor_count}) END AS visitor,
         XXHASH64(host * 10000 + page, 40L, ${seed}) AS page_hash,
         XXHASH64(d.campaign * 1000 + ad, 41L, ${seed}) AS ad_hash
  FROM draws d JOIN campaigns c ON d.campaign = c.campaign
)
SELECT CAST(IF('${id_type}' = 'STRING',
               CONCAT_WS('-', LEFT(digest, 8), SUBSTR(digest, 9, 4), SUBSTR(digest, 13, 4), SUBSTR(digest, 17, 4), RIGHT(digest, 12)),
               CAST(SHIFTRIGHTUNSIGNED(XXHASH64(i, 1L, ${seed}), 1) AS STRING)) AS ${id_type}) AS click_id,
       CASE WHEN visitor IS NOT NULL THEN
         CAST(IF('${id_type}' = 'STRING', MD5(CONCAT_WS('/', visitor, 0, ${seed})),
                 CAST(SHIFTRIGHTUNSIGNED(XXHASH64(visitor, 0L, ${seed}), 1) AS STRING)) AS ${id_type}) END AS visitor_id,
       CASE WHEN PMOD(XXHASH64(i, 42L, ${seed}), 25) > 0
            THEN CAST(100000 + PMOD(XXHASH64(campaign, 43L, ${seed}), 90000000) AS INT) END AS campaign_id,
       CASE WHEN PMOD(XXHASH64(i, 44L, ${seed}), 100) > 0 THEN channel END AS channel,
       ELEMENT_AT(ARRAY('US', 'GB', 'DE', 'FR', 'BR', 'IN', 'JP', 'CA', 'AU', 'MX', NULL),
                  CAST(FLOOR(POW(12, SHIFTRIGHTUNSIGNED(XXHASH64(i, 7L, ${seed}), 11) / 9007199254740992)) AS INT)) AS country,
       CASE WHEN PMOD(XXHASH64(i, 45L, ${seed}), 300) > 0 THEN
         CONCAT(url_prefix,
                SUBSTR(words, CAST(1 + PMOD(page_hash, 31) AS INT), CAST(8 + PMOD(page_hash, 25) AS INT)),
                '/', PMOD(page_hash, 99999989), '?',
                CONCAT_WS('&', utm_parameters,
                  CASE WHEN channel = 'search' THEN CONCAT('utm_term=', SUBSTR(words, CAST(1 + PMOD(ad_hash, 47) AS INT), 16)) END,
                  CASE WHEN PMOD(XXHASH64(campaign, 46L, ${seed}), 2) = 0
                       THEN CONCAT('creative=', PMOD(ad_hash, 1000000000000), '&device=m') END,
                  CASE WHEN PMOD(XXHASH64(i, 47L, ${seed}), 100) < 60 THEN
                    CONCAT(token_prefix,
                           LEFT(CONCAT(REPLACE(REPLACE(BASE64(UNHEX(SHA2(CONCAT_WS('/', i, 16, ${seed}), 384))), '+', '-'), '/', '_'),
                                       MD5(CONCAT_WS('/', i, 17, ${seed}))),
                                CAST(min_token_length + PMOD(XXHASH64(i, 48L, ${seed}), 24) AS INT))) END,
                  CASE WHEN PMOD(XXHASH64(i, 49L, ${seed}), 25) = 0 THEN
                    CONCAT('redirect=https%3A%2F%2Flogin.example%2Fcallback%3Fstate%3D',
                           LEFT(SHA2(CONCAT_WS('/', i, 18, ${seed}), 512), CAST(20 + PMOD(XXHASH64(i, 50L, ${seed}), 108) AS INT))) END)) END AS landing_url,
       CONCAT('Mozilla/5.0 (', ELT(CAST(1 + PMOD(XXHASH64(visitor, 51L, ${seed}), 3) AS INT),
                                   'Linux; Android 10; K', 'Windows NT 10.0; Win64; x64', 'Macintosh; Intel Mac OS X 10_15_7'),
              ') AppleWebKit/537.36 (KHTML, like Gecko) Chrome/', 100 + PMOD(XXHASH64(visitor, 52L, ${seed}), 40),
              '.0.0.0 Safari/537.36') AS user_agent,
       CASE WHEN PMOD(XXHASH64(i, 53L, ${seed}), 16) > 0 THEN 10000 + 10 * PMOD(XXHASH64(i, 10L, ${seed}), 200000) END AS cost_micros,
       -- The log covers 30 days from 2026-12-01 in time order, with up to 90 s of disorder.
       CAST(TIMESTAMP_MILLIS(1796083200000 + FLOOR(i * (2592000000 / ${click_count})) + PMOD(XXHASH64(i, 11L, ${seed}), 90000))
            AS TIMESTAMP_NTZ) AS click_ts,
       PMOD(XXHASH64(i, 12L, ${seed}), 100) >= 3 AS is_valid
FROM keyed_clicks;

-- Order n follows click 20n by 1 minute to 14 days, and usually has its visitor. A hot or warm visitor has at most about
-- two orders for any click_count, so that the join's output grows linearly.
INSERT OVERWRITE orders
WITH draws AS (
  SELECT id, SHIFTRIGHTUNSIGNED(XXHASH64(id * 20, 4L, ${seed}), 11) / 9007199254740992 AS visitor_draw FROM range(${order_count})
),
keyed_orders AS (
  SELECT id, CASE WHEN PMOD(XXHASH64(id, 21L, ${seed}), 100) < 3 THEN NULL
                  WHEN PMOD(XXHASH64(id, 26L, ${seed}), GREATEST(${order_count}, 48000)) < 2400 THEN PMOD(XXHASH64(id, 22L, ${seed}), 1200)
                  ELSE 1200 + FLOOR(visitor_draw * visitor_draw * ${visitor_count}) END AS visitor
  FROM draws
)
SELECT CAST(IF('${id_type}' = 'STRING', CONCAT('ORD-', 100000000 + id),
               CAST(SHIFTRIGHTUNSIGNED(XXHASH64(id, 20L, ${seed}), 1) AS STRING)) AS ${id_type}) AS order_id,
       CASE WHEN visitor IS NOT NULL THEN
         CAST(IF('${id_type}' = 'STRING', MD5(CONCAT_WS('/', visitor, 0, ${seed})),
                 CAST(SHIFTRIGHTUNSIGNED(XXHASH64(visitor, 0L, ${seed}), 1) AS STRING)) AS ${id_type}) END AS visitor_id,
       CAST(TIMESTAMP_MILLIS(1796083200000 + FLOOR(id * 20 * (2592000000 / ${click_count}))
                             + 60000 * FLOOR(POW(20161, SHIFTRIGHTUNSIGNED(XXHASH64(id, 23L, ${seed}), 11) / 9007199254740992)))
            AS TIMESTAMP_NTZ) AS order_ts,
       CAST(CAST(198 + FLOOR(POW(100001, SHIFTRIGHTUNSIGNED(XXHASH64(id, 24L, ${seed}), 11) / 9007199254740992))
                 AS DECIMAL(12, 0)) * 0.01 AS DECIMAL(12, 2)) AS revenue,
       CASE PMOD(XXHASH64(id, 25L, ${seed}), 20) WHEN 0 THEN 'refunded' WHEN 1 THEN 'cancelled' ELSE 'completed' END AS status
FROM keyed_orders;

INSERT OVERWRITE hot_visitors
SELECT CAST(IF('${id_type}' = 'STRING', MD5(CONCAT_WS('/', id, 0, ${seed})),
               CAST(SHIFTRIGHTUNSIGNED(XXHASH64(id, 0L, ${seed}), 1) AS STRING)) AS ${id_type}) AS visitor_id
FROM range(1000);

INSERT OVERWRITE salts
SELECT CAST(id AS INT) AS salt FROM range(64);
