-- DuckDB. A fifth of the clicks belong to 20 hot visitors, and 2% are delivered twice.
CREATE MACRO draw(row_index, stream, bound) AS CAST(hash(hash(row_index) + 0::HUGEINT + stream * 1000003 + getvariable('seed')) % bound::UBIGINT AS BIGINT);
CREATE MACRO draw_time(row_index, stream) AS TIMESTAMP '2026-12-01' + to_seconds(draw(row_index, stream, 2592000));
SET VARIABLE visitor_count = getvariable('click_count') // 20 + 20;

CREATE TABLE clicks AS
SELECT i AS click_id,
       CASE WHEN draw(i, 1, 200) = 0 THEN NULL WHEN draw(i, 2, 5) = 0 THEN draw(i, 3, 20)
            ELSE draw(i, 3, getvariable('visitor_count')) END AS visitor_id,
       CAST(draw(i, 4, 500) AS INT) AS campaign_id,
       ['search', 'social', 'display', 'video', 'email'][draw(i, 5, 5) + 1] AS channel,
       ['US', 'GB', 'DE', 'BR', NULL][draw(i, 6, 5) + 1] AS country,
       'https://shop.example/p/' || draw(i, 7, 50000) AS landing_url,
       10000 + draw(i, 8, 2000000) AS cost_micros,
       draw_time(i, 9) AS click_ts,
       draw(i, 10, 100) >= 3 AS is_valid
FROM (SELECT CASE WHEN draw(range, 11, 50) = 0 THEN draw(range, 12, getvariable('click_count')) ELSE range END AS i
      FROM range(getvariable('click_count')));

CREATE TABLE orders AS
SELECT range AS order_id,
       draw(range, 20, getvariable('visitor_count')) AS visitor_id,
       draw_time(range, 21) AS order_ts,
       CAST((199 + draw(range, 22, 100000)) * 0.01 AS DECIMAL(12, 2)) AS revenue,
       CASE WHEN draw(range, 23, 10) = 0 THEN 'refunded' ELSE 'completed' END AS status
FROM range(getvariable('click_count') // 10);

CREATE TABLE hot_visitors AS SELECT range AS visitor_id FROM range(20);
CREATE TABLE salts AS SELECT CAST(range AS INT) AS salt FROM range(64);
CREATE TABLE click_urls AS SELECT click_id, landing_url FROM clicks;

-- One column for each encoding of the shuffle. 2% of the session keys do not follow their pattern.
CREATE TABLE visits AS
SELECT range AS visit_id,
       CASE draw(range, 30, 200) WHEN 0 THEN NULL WHEN 1 THEN '' WHEN 2 THEN 'sé-' || draw(range, 31, 1000)
            WHEN 3 THEN 'session-' || hash(range)
            ELSE printf('session-%06d/%d', draw(range, 31, getvariable('visitor_count')), draw(range, 32, 3)) END AS session_key,
       printf('10.%d.%d.%d', draw(range, 33, 4), draw(range, 34, 256), draw(range, 35, 256)) AS address,
       ['Red', 'Grün', '青い', 'Large', ''][draw(range, 36, 5) + 1] || ' ' ||
         translate(draw(range, 37, 100000)::VARCHAR, '0123456789', 'aeioulmnrs') AS title,
       sha256(range::VARCHAR) AS digest,
       CASE WHEN range % 1000 = 0 THEN repeat(md5(range::VARCHAR), 100) END AS note,
       CASE draw(range, 38, 100) WHEN 0 THEN -9223372036854775807 WHEN 1 THEN NULL ELSE 1000 * draw(range, 39, 500) END AS extreme_value,
       42 AS constant_value,
       draw(range, 40, 1000000) / 7 AS score,
       CASE WHEN draw(range, 41, 10) > 0 THEN ['tag' || draw(range, 42, 90000), NULL, 'x'][:draw(range, 43, 4)] END AS tags,
       CASE WHEN draw(range, 44, 10) > 0
            THEN {'device': 'd' || draw(range, 45, 90000), 'first_day': draw_time(range, 46)::DATE} END AS client
FROM range(getvariable('click_count'));
