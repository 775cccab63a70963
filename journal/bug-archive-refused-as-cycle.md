# An archive script was refused as a cycle

Script: `recheck-22-archive-script-refused-as-cycle`. Found by a model that tested [the order of commits](bug-delete-published-before-archive.md).

- **Symptom.** Archiving, deleting `WHERE id IN (SELECT id FROM archive)` and then changing the archive was refused.
- **Cause.** Every table that a statement read counted as a source of rows, and every `UPDATE` and `MERGE` as a removal.
- **Fix.** An insert-only `MERGE` removes nothing. In a cycle, the reads of `DELETE` yield first, and then the dependencies of `UPDATE`; the order of first writes decides the rest.
- **Rejected.** Dropping these dependencies always could publish the emptying of a queue before the `DELETE` that it drives. Ignoring the subqueries of `INSERT` could publish a watermark before its rows, so a script that overwrites a table, its watermark and the table again can still be refused.
- **Cost.** None.
- **Test.** `SerializableWriteTest.destinationOfMovedRowsIsPublishedBeforeTheirSource`.
