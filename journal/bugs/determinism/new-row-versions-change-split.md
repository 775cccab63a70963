# New versions of rows change a seeded split

Scripts: `recheck-184-new-dimension-version-changes-split`, `recheck-186-insert-before-delete-changes-split` and `recheck-185-unrelated-delete-and-insert-refuse-split`, found by a model that checked fixes. Release `ac5a70b3` passes the first and the last.

- **Symptom.** About 150 and 140 of 600 rows were in neither part. The last script is refused although its split is exact.
- **Cause.** `ReplacedRows` (`c6ae9e6d`) listed the shapes to refuse: it took a removal before an insertion for a replacement, and no other order.
- **Fix.** `WriteEffects` derives for each operator whether the writes between two calls can remove rows, add rows or change a column. The calls are refused if the key column can change, or if rows can both leave and enter where keys are derived or rows are copied. The same rule covers an `UPDATE` of a join column, the latest version by `QUALIFY` or `LIMIT`, outer joins, generators and self-unions, which lost rows too.
- **Rejected.** Comparing the keys of both calls at run time evaluates the join twice more, and still cannot tell an unrelated deletion and insertion from a replacement.
- **Cost.** The planner does not know the data, so it refuses some exact scripts. Three cases of `SeededSplitTest` that demanded success now accept a refusal, because each has the plan of a script that loses rows, or a `DELETE` and an `INSERT` on two joined tables. `writeKeepsTheDrawsOfAView` uses an inner self-join, since a `DELETE` changes the keys of a left one.
- **Open.** `recheck-185` has the plan of a dimension refresh with the tables exchanged, so no rule on plans can accept it. `splitsAJoinAroundAnUnrelatedDeletionAndInsertion` is expected to fail.
- **Tests.** `SeededSplitTest.splitAroundARewriteIsExactOrRefused` and `splitOfAJoinAroundWritesIsExactOrRefused`.

## A join that is stored again

Script: `recheck-204`, found by a model that checked the fix. Up to 120 of 600 rows were in neither part. Stored keys were recognized by their table's name, so the second write of a staging table passed for the first. They are now recognized by their write. Test: `SeededSplitTest.refusesASplitOfAJoinThatIsStoredAgain`.

## Needless refusals

The same model wrote two more scripts.

- **`recheck-209`, fixed.** A join that was written twice was refused around any write, because the write changes its formula. Equal salts now suffice, and `ReplacedRows` judges the writes. `splitOfAJoinAroundWritesIsExactOrRefused` runs its cases in that form too.
- **`recheck-208`, open.** Every overwrite of a joined table is refused, also one that only filters it. Accepting it needs a proof that no join column changes, which was not built. It is a case of the expected failure above.
