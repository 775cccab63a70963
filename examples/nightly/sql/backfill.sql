-- Jobs for different days do not conflict, so they can run concurrently.
UPDATE clicks SET utm_source = parse_url(landing_url, 'QUERY', 'utm_source') WHERE to_date(click_ts) = DATE '${day}';
