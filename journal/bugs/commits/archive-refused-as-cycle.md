# An archive script is refused as a cycle

Script: `recheck-22-archive-script-refused-as-cycle`. Found by a model that tested [the order of commits](delete-published-before-archive.md).

- **Symptom.** Archiving, deleting `WHERE id IN (SELECT id FROM archive)` and then changing the archive is refused. So is a script that overwrites a table, its watermark and the table again.
  `recheck-93-incremental-load-with-retention-refused-as-cycle` shows the same with an `UPDATE` of the watermark and a later `DELETE`.
- **Cause.** Every table that a statement reads counts as a source of rows, and every `UPDATE` and `MERGE` as a removal.
- **Failed attempt.** In a cycle, commit `3aeb3a5c` dropped the reads of all `DELETE` statements, then those of `UPDATE`, and ordered the rest by first write. Another model showed that
  this loses data when the second commit fails: values that an `UPDATE` erased were in neither table (`recheck-51-update-published-before-its-archive`), and a queue was emptied
  before the `DELETE` that it drives (`recheck-52-queue-emptied-before-its-delete`). A refusal is the lesser bug, so the commit was undone.
- **Fix.** [The order follows the data flow](watermark-published-first.md#the-rule-that-replaced-these). A count or maximum holds no rows. A `DELETE` does not need the archive that received its whole rows, because a rerun archives them again. A queue of keys has the same shape but not the same columns, and stays refused.
- **Tests.** `CommitOrderTest.acceptsOrdinaryScripts`. `SerializableWriteTest.publishesNoRemovalBeforeTheTableThatNeedsItsRows` has both losses of the failed attempt.
