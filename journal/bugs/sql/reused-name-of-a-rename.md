# A name that two renames used denoted the dropped table

Scripts: `lake-21`. Found by a model tester.

- **Cause:** the name resolved to the alphabetically first table that had been renamed to it, and nothing checked that the renames can follow the commits.
- **Fix:** it resolves to the last one. A table that is created and dropped loses its renames. Planning replays the renames on the names after the commits, and refuses a blocked one.
- **Cost:** None.
- **Tests:** `RestStatementOrderTest.nameDenotesTheTableThatHasItLast` and `renameThatCannotTakeEffectAtItsPositionIsRefused`.
