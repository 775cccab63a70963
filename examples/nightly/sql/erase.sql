-- One transaction removes a visitor from all tables. Earlier snapshots keep the rows until expire.sql runs.
DELETE FROM clicks WHERE visitor_id = '${visitor_id}';
DELETE FROM orders WHERE visitor_id = '${visitor_id}';
DELETE FROM attributed_orders WHERE visitor_id = '${visitor_id}';
DELETE FROM rejected_lines WHERE contains(line, '${visitor_id}');
