# `COMMIT` published a `DELETE` without the export before it

Scripts: `lake-4`. Found by a model tester.

- **Cause:** each export moved into the last commit group. Renames also follow the last commit.
- **Fix:** an export is staged by its own group. A script is refused if a group with an export or a rename commits a table and other work follows.
- **Rejected:** a catalog update after each group, which would refuse nothing. It needs a log record and a recovery marker per group, and was not tried. Refusing only if the export reads a table of the group misses a script that records its export in a log table.
- **Cost:** Such a script needs two jobs, or one `COMMIT` less.
- **Open:** Views, namespaces and the removal of dropped tables still follow the last commit, as the manual says.
- **Tests:** `StatementOrderTest.exportIsPublishedWithTheStatementsOfItsCommit`, `RestStatementOrderTest.renameThatCannotTakeEffectAtItsPositionIsRefused`.
