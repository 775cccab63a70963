# A load log was published before the table that it records

Scripts: `scripts-5-load-log-published-before-its-table` and `scripts-6-insert-only-merge-counts-as-removal`. Found by a model that tested scripts. Both came from [the order of commits](bug-delete-published-before-archive.md).

- **Symptom.** The load's commit failed after the log's had succeeded, so the repeated job skipped the rows.
- **Causes.** A table that had to follow its archive waited behind every unrelated table. A `MERGE` that only inserts counted as a removal. With an upsert, `count(*)` in the log counted as moved rows.
- **Fix.** Tables only move forward, by a depth-first order. An inserting `MERGE` removes nothing. A watermark follows its table, and holds no moved rows.
- **Rejected.** Treating every single row as harmless publishes a `DELETE` before the sum of the deleted rows. So a watermark must be read by a statement that adds rows from a third table.
- **Failed attempt.** The first rule took the target of an updating `MERGE`, and a table that takes one row from a queue, for watermarks, and lost their rows (`recheck-61-watermark-rule-publishes-source-of-move-first`). Now every statement on a watermark inserts one row, and if it read the table, only the load itself may remove rows.
- **Open.** A watermark is recognized only for the table whose statement reads it. A load through a staging table with a later `DELETE` publishes the watermark first, as the releases do; the first rule refused it as a cycle (`recheck-69-staged-incremental-load-refused-as-cycle`). `tableLoadedThroughStagingIsPublishedBeforeItsWatermark` is an expected failure. Not tried: following the load through the tables that derive from it.
- **Open, and new since the release.** A log that reads the table before a separate `DELETE` is still published first (`recheck-94-load-log-published-before-its-table`; `tableIsPublishedBeforeALogThatCountsItsRows`). Not tried: counting a single row as moved only if the removing statement reads it.
- **Test.** `SerializableWriteTest.destinationOfMovedRowsIsPublishedBeforeTheirSource`.
