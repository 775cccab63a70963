# A later filter hid rows from `assert_true`

Script: `sql-K36-assertion-skipped-by-outer-filter`. Found by a model that read the optimizer.

- **Symptom.** A job succeeded where Spark's fails, because an outer condition ran before the assertion of an inner filter.
- **Cause.** Filter pushdown let every deterministic conjunct pass a volatile one.
- **Fix.** No conjunct passes one that calls `assert_true` or `raise_error`. Above a join they still do: join keys must, and Spark also succeeded there.
  Spark skips an assertion in the select list too. A scan still prunes files by all conditions of its filter.
- **Stays.** `1 / x > 0 OR true` and pruned malformed rows: the standard leaves open whether an inessential operand is evaluated, and the docs state both.
- **Cost.** Later conditions run after the assertion, so they prune no files if an operator is between it and the scan.
- **Test.** `UnneededValueTest.neededValueOrEarlierAssertionStillFails`.

A model that tested this fix showed that a subquery still reordered an assertion (`recheck-67-subquery-reorders-assertion`): the analyzer ran all conjuncts without
a subquery first, and the optimizer took the subquery's join for one of the script. The assertion now keeps its position, and is wrapped in `recheck`, which no later conjunct passes.
A correlated filter, and a filter above a view or written table that has a join, count as above a join. Tests: the same, and `otherRowsKeepTheirValues`.
