CALL system.set_current_snapshot(table => 'orders', ref => 'last_good');
