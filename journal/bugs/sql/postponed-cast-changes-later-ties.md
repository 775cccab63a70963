# A cast before `QUALIFY` changed the ties of a later sort

Found by a model tester in a [recheck](../../rechecks/0.4.1-state.md), before any release had it.

- **Symptom.** `SELECT int(s) a, d + 1 b ... QUALIFY ... ORDER BY z LIMIT 1` kept another of the tied rows than 0.4.0. So did a window in an outer query.
- **Cause.** Columns break ties in their order, and `PostponedCasts` appended the final value of an item behind all other columns.
- **Fix.** That value takes the position of the provisional one. It adds no operator.
- **Test.** `SharedViewTest.castKeepsItsPositionInTheTiesAfterQualify`.
