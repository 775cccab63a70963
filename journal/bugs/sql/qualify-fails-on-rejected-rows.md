# A select item fails in a row that `QUALIFY` rejects

[Reported](../estimates/remainders-of-the-recheck.md) by a model tester. It was fixed, and a [recheck](../../rechecks/0.4.1-state.md) undid the fix.

- **Symptom.** `SELECT 6 DIV d ... QUALIFY row_number() OVER (...) = 1` fails on a rejected row whose `d` is 0.
- **Cause.** The items precede the window, whose ties they break, and `PostponedCasts` knows only when a cast fails.
- **The attempt.** A prefilter around a predicate that is never true found the failing rows of any item. Those got NULL, and a struct column kept their inputs for another evaluation after `QUALIFY`.
  The `try_` variants were rejected by reasoning, because `DIV` and most functions have none.
- **Its cost.** The author measured 7.7 instead of 6.9 CPU seconds for two items, including start-up. The recheck kept one of four rows per key, of 2 million, on a loaded machine. These are a worker's CPU seconds in the last two of three runs:

| Items | Before | With the attempt |
| --- | --- | --- |
| One addition | 0.72, 0.74 | 0.75, 0.60 |
| One `to_timestamp` | 0.66, 0.66 | 0.78, 0.82 |
| Ten of the form `v * 3 + id` | 0.71, 0.68 | 2.90, 2.67 |

- **Why it was undone.** A query without any error took up to four times as long, and the premise that Spark succeeds was wrong. Spark 4.3.0 failed on all 8 handwritten queries, 3 of which were the fix's own tests.
  Of 33 generated queries that only the fix let succeed, it failed on 18, refused 14 and answered one, which has an outer filter. That one fails here, as it did before.
- **Test.** `SparkQueryTest.dividesInTheRowsThatQualifyRejectsAsSparkDoes` replaces the expected failure.
