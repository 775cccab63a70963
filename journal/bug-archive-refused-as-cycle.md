# An archive script is refused as a cycle (open)

Script: `recheck-22-archive-script-refused-as-cycle`. Found by a model that tested [the order of commits](bug-delete-published-before-archive.md).

- **Symptom.** Archiving, deleting `WHERE id IN (SELECT id FROM archive)` and then changing the archive is refused. So is a script that overwrites a table, its watermark and the table again.
  `recheck-93-incremental-load-with-retention-refused-as-cycle` shows the same with an `UPDATE` of the watermark and a later `DELETE`.
- **Cause.** Every table that a statement reads counts as a source of rows, and every `UPDATE` and `MERGE` as a removal.
- **Failed attempt.** In a cycle, commit `3aeb3a5c` dropped the reads of all `DELETE` statements, then those of `UPDATE`, and ordered the rest by first write. Another model showed that
  this loses data when the second commit fails: values that an `UPDATE` erased were in neither table (`recheck-51-update-published-before-its-archive`), and a queue was emptied
  before the `DELETE` that it drives (`recheck-52-queue-emptied-before-its-delete`). A refusal is the lesser bug, so the commit was undone.
- **Not tried.** Dropping only the one dependency that closes the cycle, where a `DELETE` reads the table that received its rows.
- **Tests.** `SerializableWriteTest.publishesNoRemovalBeforeTheTableThatNeedsItsRows` has both losses. The script and `tableIsPublishedBeforeItsWatermark` are expected failures. [An attempt at the latter](bug-watermark-published-first.md) lost data too.
