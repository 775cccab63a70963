# A copy that replaced its source by `RENAME TO` lacked a concurrent commit

Scripts: `lake-5`. Found by a model tester.

- **Cause:** a rename gave its table no commit, so nothing validated the reads of it.
- **Fix:** if the script writes anything, a renamed table that it has read gets a commit without changes in the rename's transaction. The rename checks the current snapshot again under the intermediate name, where no writer finds the table, and moves it back if that has changed.
- **Cost:** One more table in that transaction.
- **Tests:** `RestStatementOrderTest.renameValidatesTheReadsOfItsTable` and `renameConflictsWithAnAppendAfterTheCommit`.
