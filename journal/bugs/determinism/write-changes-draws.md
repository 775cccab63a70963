# A write changed the seeded draws of a view

Script: `scripts-1-update-changes-draws-of-a-view`. Found by a model that tested scripts.

- **Symptom.** With an unrelated `UPDATE` between an archive and its `DELETE`, a quarter of the rows were in neither table.
- **Cause.** The salt of a self-join or nested sample was a hash of the description of its keys, and a write adds to that description.
- **Fix.** No key depends on the description. A sample's salt is constant, and a repeated input's ignores the rows that writes add.
- **Test.** `SeededSplitTest.writeKeepsTheDrawsOfAView`.

## Rows that are written again

Found by a model that compared the promise of an exact split with its wording in the docs.

- **Symptom.** With `INSERT OVERWRITE t SELECT DISTINCT * FROM t` between two reads of a view with `rand(7)`, the parts had 454 of 600 rows. A partition overwrite from its own rows left 572, and a `DELETE` with an `INSERT` of the saved rows 565.
- **Causes.** Two evaluations of one call were never compared. Inserted rows counted as unrelated to the rows that they replace.
- **Fix.** Both are refused. A view's evaluations are compared by their salts, which writes do not change.
- **Rejected.** Keeping the key in a partition overwrite: a copy into another partition would share its original's draws.
- **Unchanged.** A copy that `INSERT INTO` adds beside its original is another row, even if the original is deleted later.
- **Test.** `SeededSplitTest.splitAroundARewriteIsExactOrRefused`.

## Rows that return through another table, and refreshed join inputs

Scripts: `recheck-161-reinserted-rows-escape-split-check`, `recheck-162-staging-table-changes-split` and `recheck-163-dimension-refresh-changes-split`. Found by a model that tested the fix above.

- **Symptom.** Up to about 150 of 600 rows were in neither part if, between the calls, removed rows returned by `MERGE`, by a guarded `INSERT`, after an overwrite or from a staging table, or if `DELETE` and `INSERT` refreshed a joined table.
- **Cause.** The check compared the origins of keys, and an appended row's origin does not say where the row came from. Only `DELETE`, `UPDATE` and `MERGE` counted as removals, and `MERGE` never as an insertion.
- **Fix.** `ReplacedRows` finds the writes between two calls in their plans. It refuses a removal and an insertion on one table if the inserted rows come from an earlier copy of that table, or if a view draws over a join with it. No key changes.
- **Cost.** The planner does not know the data, so it also refuses such scripts if the inserted rows are new ones.
- **Tests.** `SeededSplitTest.splitAroundARewriteIsExactOrRefused` and `splitOfAJoinAroundWritesIsExactOrRefused`.

## Open: a salted view is refused

Script: `recheck-164-seeded-view-refused-after-dimension-overwrite`. Found by the same model.

- **Symptom.** A view that salts a join with `rand(42)` is refused if it is read before and after an overwrite of a joined table. It ran before these checks, and its totals do not depend on the draws.
- **Cause.** The check does not tell a salt from a split, which loses rows without it.
- **Rejected.** Exempting draws that no filter reads: a script can store the draws, and a later job can split by them.
- **State.** The message now names this trigger and the remedy, `rand()`. `SeededSplitTest.readsASaltedJoinAroundAnOverwriteOfItsInput` is expected to fail.

## A group's draw changed with its rows

Found by the model that wrote `ReplacedRows`, while it tested that class.

- **Symptom.** A view draws over `SELECT DISTINCT k FROM t`, and a `DELETE` between two reads removes one of each group's three rows. 9 of 200 groups were in neither part. The script was exact before draws depended on keys.
- **Cause.** A group's key is the least key of its rows.
- **Fix.** `WriteEffects` finds that the least key can change, and the script is refused. That also stops scripts that delete whole groups, which are exact.
- **Rejected.** With a key from the group's values, an `UPDATE` of any column below `DISTINCT *` changes the draw, and so does the order of the grouping columns.
- **Test.** `SeededSplitTest.splitOfAJoinAroundWritesIsExactOrRefused`.
