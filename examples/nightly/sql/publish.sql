-- If the audit fails, the job changes nothing.
SELECT assert_true(count(*) > 0 AND min(cost_micros) >= 0 AND count(DISTINCT click_id) = count(*), 'The audit failed')
FROM ${namespace}.clicks.branch_audit
WHERE to_date(click_ts) = DATE '${day}';

CALL system.fast_forward('clicks', 'main', 'audit');

ALTER TABLE orders CREATE OR REPLACE TAG last_good RETAIN 7 DAYS;
