# An archive and its DELETE selected different tied rows

Scripts: `scripts-8-ties-depend-on-columns-read` and `scripts-9-seeded-draw-changes-ties`. Found by a model that tested scripts.

- **Symptom.** `SELECT * ... ORDER BY day LIMIT n` and `DELETE ... IN (SELECT id ... ORDER BY day LIMIT n)` lost up to a quarter of a table.
- **Cause.** Ties were broken by the columns that remained after pruning, or by the row's key if a seeded draw was above them.
- **Fix.** If a script writes a table and orders it twice by the same columns, and all its limits and windows over that table see that table's row keys, they break ties by them. Otherwise a draw's key is the last tie breaker, not the first.
- **Failed attempt.** Matching orderings by the types of their keys also used the key above a join or `DISTINCT`, where it is another. Scripts that agreed by a unique first column then lost rows (`recheck-62-row-key-ties-differ-above-join`). Adding those keys before the draws' made two identical generators look different (`recheck-64-repeated-ordering-refuses-equal-seeds`).
  Without the conditions on the write and the columns, an unrelated report made a job disagree with another job (`recheck-68-unrelated-statement-changes-ties-between-jobs`).
  A partition overwrite between the two orderings gave rows new keys (`recheck-92-partition-overwrite-between-two-orderings-loses-rows`), so after an `INSERT` the columns decide again.
- **Second fix.** Keys do not help above a join, or on a table that the script has rebuilt or appended to (`recheck-91-archive-of-a-rebuilt-table-loses-tied-rows`). There, `CommonTieColumns` appends the columns that a removal's ordering and its repetition both read to both orderings. `ColumnLineage` identifies columns across statements by value numbering. A `LIMIT` without an order gets a sort, and a rank beside `row_number` its own operator.
- **Failed attempts of the second fix.** Union-find over copies merged all columns of one type, because a `DELETE` has one NULL column for them; 71 of 200 generated scripts failed. Using only the sources of renamed columns failed above `DISTINCT`, which hides the sources.
- **Rejected.** Using all columns needs columns that a subquery does not select, and shuffles them. Using the key everywhere makes every result depend on the layout of its files.
- **Cost.** Such scripts carry 8 more bytes per row below the ordering, and select other tied rows than before. The main job has one ordering, so its plan is unchanged. Separate jobs can still differ, as SQL permits, and so can orderings by different keys or with an update of a common column between them.
- **Test.** `RepeatedTiesTest`.

## A report or a self-join changed the tie columns

Scripts: `recheck-101-report-changes-ties-of-delete` and `recheck-102-self-join-changes-ties-of-archive`. Found by a model that tested the second fix, which caused both.

- **Symptom.** 30 and 25 of 600 rows were in neither the table nor its archive.
- **Causes.** A column that the `DELETE` read only in its filter could be the first tie column, although `DISTINCT` hid it from the archive. Above a self-join, the matched row's columns alternated with the ordered row's.
- **Fix.** The columns that a removal reads above its ordering come first. If an ordering has no self-join, its repetitions sort by the matched row's columns last.
- **Tests.** `RepeatedTiesTest.filterColumnOfARemovalBreaksTiesLast` and `selfJoinKeepsTheOrderOfTies`.
- **Second fix.** The list still failed if `DISTINCT` hid a selected column from the archive. `OrderingGroup` now starts it with the columns that most orderings have, whether or not they read them, and ends it with updated ones. Tests: `reportDoesNotChangeTheTiesOfARemovalByTwoColumns`, `archiveWithoutTheKeyOfTheRemovalHasTheSameRows` and `updatedColumnBreaksTiesLast`.
