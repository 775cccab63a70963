-- DuckDB, after input.sql. String identifiers, and irregular URLs of about 200 bytes with random tokens.
-- 10% of the clicks belong to 20 hot visitors, 5% to 5 warm visitors that no table lists, and 2% to none.
CREATE MACRO draw_digest(row_index, stream) AS md5(concat_ws('/', row_index, stream, getvariable('seed')));
CREATE MACRO draw_words(row_index, stream, max_length) AS
  translate(draw_digest(row_index, stream), '0123456789abcdef', 'etaoinsrhldcum--')[:4 + draw(row_index, stream, max_length)];
CREATE MACRO draw_token(row_index, stream) AS to_base64(unhex(sha256(draw_digest(row_index, stream))));

CREATE TABLE realistic_clicks AS
WITH deliveries AS (
  -- 3% of the rows redeliver an earlier click, usually from another file.
  SELECT range AS row_index, CASE WHEN draw(range, 50, 100) < 3 THEN draw(range, 51, range + 1) ELSE range END AS i
  FROM range(getvariable('click_count'))),
keyed_clicks AS (
  SELECT *, draw(i, 52, 1 + draw(i, 53, 5000)) AS campaign,
         CASE WHEN draw(i, 54, 100) < 2 THEN NULL WHEN draw(i, 54, 100) < 12 THEN draw(i, 55, 20)
              WHEN draw(i, 54, 100) < 17 THEN 20 + draw(i, 55, 5)
              ELSE 25 + draw(i, 55, getvariable('visitor_count')) END AS visitor
  FROM deliveries)
SELECT draw_digest(i, 56)::UUID::VARCHAR AS click_id,
       CASE WHEN visitor IS NOT NULL THEN draw_digest(visitor, 57) END AS visitor_id,
       CASE WHEN draw(i, 58, 25) > 0 THEN campaign::INT END AS campaign_id,
       ['search', 'social', 'display', 'video', NULL][draw(campaign, 59, 5) + 1] AS channel,
       ['US', 'GB', 'DE', 'BR', NULL][draw(i, 60, 5) + 1] AS country,
       CASE WHEN draw(i, 61, 300) > 0 THEN concat(
         'https://www.', draw_words(campaign // 5, 62, 12), ['.com/products/', '.de/größe/', '.io/lp/'][campaign // 5 % 3 + 1],
         draw_words(campaign * 100 + draw(i, 63, 100), 64, 28), '/', draw(i, 65, 100000000),
         '?utm_source=', draw_words(campaign % 20, 66, 8), '&utm_medium=paid_social&utm_campaign=', draw_words(campaign, 67, 28),
         CASE WHEN draw(i, 68, 5) < 3 THEN '&gclid=' || (draw_token(i, 69) || draw_token(i, 70))[:56 + draw(i, 71, 32)] END,
         CASE WHEN draw(i, 72, 25) = 0 THEN '&state=' || repeat(draw_token(i, 73), 1 + draw(i, 74, 8)) END,
         -- DISTINCT must keep a redelivery that differs only in its URL. A hot visitor's would get another salt.
         CASE WHEN row_index <> i AND visitor >= 20 AND row_index % 4 = 0 THEN '#retry' END) END AS landing_url,
       CASE WHEN draw(i, 75, 16) > 0 THEN 10000 + 10 * draw(i, 76, 200000) END AS cost_micros,
       TIMESTAMP '2026-12-01' + to_seconds(i * 2592000 // getvariable('click_count') + draw(i, 77, 90)) AS click_ts,
       draw(i, 78, 100) >= 3 AS is_valid
FROM keyed_clicks ORDER BY row_index;

CREATE TABLE realistic_orders AS
SELECT 'ORD-' || (100000000 + order_id) AS order_id,
       CASE WHEN draw(order_id, 80, 100) >= 3 THEN draw_digest(visitor_id, 57) END AS visitor_id, order_ts, revenue, status
FROM orders;

CREATE TABLE realistic_hot_visitors AS SELECT draw_digest(range, 57) AS visitor_id FROM range(20);
