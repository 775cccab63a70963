CALL system.rewrite_data_files(table => 'clicks', options => map('delete-file-threshold', '1', 'min-input-files', '2'));
CALL system.rewrite_data_files(table => 'orders', strategy => 'sort', sort_order => 'order_ts', options => map('rewrite-all', 'true'));
