# A self-join changes the ties of an archive

Scripts: `recheck-181-two-self-joins-break-ties-differently`, `recheck-182-self-join-using-sort-key-changes-ties` and `recheck-183-self-join-through-view-changes-ties`, found by a model that checked fixes. Release `ac5a70b3` passes the first two.

- **Symptom.** 40, 26 and 5 of 600 rows were in neither the archive nor its source.
- **Cause.** Both sides of a self-join have the same value numbers, so ties could be broken by the wrong side, and nothing checked that two orderings got the same keys.
- **Failed attempts.** Ordering the matched row last (`4a0df6eb`) fixed only the simplest self-join. Comparing joins without the filters above them took `p JOIN a` for `a JOIN p`.
- **Fix.** `JoinPaths` tells the sides apart, and `TiedRows` uses the side that is selected and ordered. Where the keys of two orderings are not shown to agree, the removal gets a check that fails the job if tied rows differ in a column that both select. `recheck-182` ends so: both sides are selected and have the sort key.
- **Rejected.** A refusal at planning would also stop orderings without ties. Choosing the side whose column keeps its name is a guess.
- **Cost.** The check is one more window, in such scripts only.
- **Tests.** `RepeatedTiesTest.selfJoinKeepsTheOrderOfTies` and `failsOnlyOnTiesThatNoCommonColumnBreaks`.

## Gaps and needless failures of that fix

Scripts: `recheck-201`, `recheck-202` and `recheck-203`, found by a model that checked it.

- **Symptoms.** An archive that grouped by the other table's join key lost 35 of 600 rows, and one over `ROLLUP` lost 42. The check failed three correct scripts.
- **Causes.** Equated keys and the keys of grouping sets had their own value numbers. Any read of the other side's sort column counted as a condition, and all unordered limits counted as one selection.
- **Fixes.** A kept column stands for the equated ones that an aggregation or union hides, and grouping sets copy their keys' numbers. Only filters and joins count as conditions. Unordered limits must share a bound.
- **Lead, fixed.** If each ordering hid the key of the other, about 39 rows were lost. Their ties now fail the job (`failsOnTiesIfEachOrderingHidesTheKeyOfTheOther`).
- **Open.** An ambiguous report fails the job like an ambiguous archive. `ambiguousReportDoesNotFailARemoval` is expected to fail.
- **Tests.** `RepeatedTiesTest.commonColumnsBreakTies` and `selfJoinKeepsTheOrderOfTies`.

Another model checked those fixes:

- **`recheck-263`, fixed.** The padded key of an outer join stood for the other key, and group keys that were not selected got no check. Both lost rows.
- **`recheck-264`, fixed.** The rule on shared bounds let unequal limits lose rows, so it is undone. The second script of `recheck-203` therefore fails again. Test of both: `failsOnTiesOfUnequalLimitsOrUnselectedKeys`.
- **`recheck-265`, open.** The check fails an archive with a left self-join and no sort key that rules out its padded side. No fix was tried. `paddedInputDoesNotMakeAnArchiveAmbiguous` is expected to fail.
