-- Deletes the files that no branch or tag reaches, and with them the erased rows.
CALL system.expire_snapshots(table => 'clicks', older_than => TIMESTAMP '${now}');
CALL system.expire_snapshots(table => 'orders', older_than => TIMESTAMP '${now}');
CALL system.expire_snapshots(table => 'attributed_orders', older_than => TIMESTAMP '${now}');
CALL system.expire_snapshots(table => 'rejected_lines', older_than => TIMESTAMP '${now}');
