# A load log was published before the table that it records

Scripts: `scripts-5-load-log-published-before-its-table` and `scripts-6-insert-only-merge-counts-as-removal`. Found by a model that tested scripts. Both came from [the order of commits](delete-published-before-archive.md).

- **Symptom.** The load's commit failed after the log's had succeeded, so the repeated job skipped the rows.
- **Causes.** A table that had to follow its archive waited behind every unrelated table. A `MERGE` that only inserts counted as a removal. With an upsert, `count(*)` in the log counted as moved rows.
- **First fix.** Tables only move forward, by a depth-first order. An inserting `MERGE` removes nothing. A watermark follows its table, and holds no moved rows.
- **Rejected.** Treating every single row as harmless publishes a `DELETE` before the sum of the deleted rows. So a watermark must be read by a statement that adds rows from a third table.
- **Failed attempt.** The first rule took the target of an updating `MERGE`, and a table that takes one row from a queue, for watermarks, and lost their rows (`recheck-61-watermark-rule-publishes-source-of-move-first`). Now every statement on a watermark inserts one row, and if it read the table, only the load itself may remove rows.
- **Still lost.** A load through a staging table with a later `DELETE` (`recheck-69-staged-incremental-load-refused-as-cycle`), and a log that counts the table before a `DELETE` (`recheck-94-load-log-published-before-its-table`).

## The rule that replaced these

It now applies [only among interleaved statements](commits-overtake-earlier-statements.md).

All earlier rules knew only which tables a statement names, and guessed their roles. A rerun computes the unpublished tables from the published ones. So a table must precede each table that it has read and that the script then changes in a way that can reduce what the read gives. An archive and a watermark are both cases of this.

`DataFlow` derives the kind of each read from the analyzed plan, by column, through views and written tables. `CommitOrder` turns the reads into edges.

| Read | Example | Reduced by |
| --- | --- | --- |
| Rows | `FROM t`, `IN`, `sum` | A removal or update |
| Excluded keys | `NOT IN`, anti join | An addition or update |
| Condition | `> (SELECT max(v) FROM t)`, `LEFT JOIN ... IS NULL` | Any change |
| Statistic | `SELECT count(*), max(id) FROM t` | Nothing: its row exists in any case. The edge yields in a cycle |

- **Cycles.** One is refused, with the statements before which to split the script. If each table's statements are consecutive, as in a swap through a third table, the order is the script's own and a `COMMIT` would change nothing, so it runs.
- **One exception.** After whole rows are copied, `DELETE ... WHERE k IN (SELECT k FROM copy)` is a move, whose source does not depend on the copy. If the script also removes an old row of the copy that has the key of an uncopied row, a rerun keeps that row in the source.
- **Not covered.** A statement that is itself not repeatable, such as `UPDATE wm SET low = high` before the load that reads `low`. It looks like any update of a table before its summary, which must keep its order.
- **Rejected.** Publishing every reader of a stored table first is exact, but puts `INSERT INTO log SELECT count(*) FROM t` before the load of `t`.
- **What the property test found in the new rule.** `INSERT OVERWRITE t SELECT ... FROM t` keeps stored rows, so its readers depend on `t`. A reader of a table after `DELETE ... IN (u)` loses rows when `u` grows.
- **Cost.** New refusals, such as a log of file names or sums taken from a table that then gets a `DELETE`.
- **Tests.** `CommitOrderTest` and `SerializableWriteTest`. With `-Dlineal.script_count=20000`, 19,185 generated scripts are accepted, and none loses a row after any prefix of its commits.
