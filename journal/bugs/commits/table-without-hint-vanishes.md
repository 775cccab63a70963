# A commit hid another engine's table in a dropped table's directory

Found by a model tester, in the fix for delayed versions of a dropped table.

- **Symptom.** A `hadoop` catalog had created a table where Lineal had dropped one, and its hint was missing, as after a crash of that engine. Lineal confirmed an `INSERT`, and the table was then missing.
- **Cause.** Versions up to the dropped table's last number count as delayed requests unless there is a hint or the last one is another engine's. Lineal's commit became the last one, and wrote no hint for a table that it no longer saw.
- **Fix.** A first version of another engine also proves a table. No delayed request of Lineal writes one.
- **Cost.** One more read, only in a directory with such low versions and no hint.
- **Test.** `DroppedDirectoryTest.commitToAnotherEnginesTableWithoutAHintKeepsTheTable`.
