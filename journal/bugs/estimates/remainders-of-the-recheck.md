# Three remainders of wrong estimates and of `QUALIFY`

A model tester [confirmed](../../rechecks/0.4.1-estimates.md) them. Two are open, and each has a test that is expected to fail.

| Bug | Measured | Why it is open |
| --- | --- | --- |
| A join without an equality broadcasts its underestimated input (`FallbackPlanTest`) | A range join of 2 million times with 3 million clicks read 10 GiB and spilled 9 GiB, in 22 CPU seconds. With a hint on the other input it took 2.6 | A fallback would have to broadcast the other input, whose size is not measured either |
| Identical shuffled rows skew a sort (`FrequentSortKeyTest`) | With 90% NULLs, one of 16 tasks sorted 207,680 of 400,000 rows, and 362,492 in 0.4.0. With a unique column, 27,142 | Only their position tells such rows apart, which would make the sort `ORDER_SENSITIVE` |
| Errors other than casts precede `QUALIFY` (`SharedViewTest`) | `6 DIV d` fails on a rejected row, and so does `cast(k * 1000000000L AS INT)`, whose operand can fail | [No bug: Spark fails too](../sql/qualify-fails-on-rejected-rows.md) |

A postponed cast can also change a job's error: `10 / coalesce(int(s), 0)` of an invalid text now gives `DIVIDE_BY_ZERO`, and gave `INVALID_CAST` in 0.4.0.
Skipping the item in such a row would change the ties of a cast that a `CASE` guards.

A hinted broadcast of any size is no bug: it is what the user asked for.
