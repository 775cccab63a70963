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
