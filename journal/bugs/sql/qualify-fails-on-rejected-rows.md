# A select item failed in a row that `QUALIFY` rejects

[Confirmed](../estimates/remainders-of-the-recheck.md) by a model tester.

- **Symptom.** `SELECT 6 DIV d ... QUALIFY row_number() OVER (...) = 1` failed on a rejected row whose `d` was 0.
- **Cause.** The items precede the window, whose ties they break, and `PostponedCasts` knew only when a cast fails.
- **Fix.** A prefilter is true where its predicate fails, so one around a predicate that is never true finds the failing rows of any item. Those get NULL, and the item is evaluated again if `QUALIFY` keeps them. Rows without an error have their values, and so their ties, as before.
- **Cost.** An item that can fail is evaluated more than once, and adds a column that is NULL in valid rows. A query of 4 million rows with two such items took 7.7 instead of 6.9 CPU seconds, including start-up. That is one run each of a prototype, on a loaded machine. An as-of join kept its plan. Each failing row costs an exception.
- **Rejected,** by reasoning. The `try_` variants: `DIV` and most functions have none.
- **Open.** An item that reads a nested column, must not be evaluated twice, or is too large to copy. `itemOfANestedColumnSkipsRowsThatQualifyRejects` is expected to fail.
- **Tests.** `SharedViewTest.failingItemSkipsRowsThatQualifyRejects` and `fallibleItemBreaksTheTiesOfQualifyLikeAnyOther`.
- **A regression,** found by a [recheck](../../rechecks/0.4.1-state.md). A postponed item moved behind the other columns, so a later `ORDER BY ... LIMIT` or window broke its ties differently from 0.4.0. It now keeps its position. Test: `fallibleItemKeepsItsPositionInTheTiesAfterQualify`.
