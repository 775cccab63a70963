# A second reader makes a view fail

Script: `sql-9-second-reader-makes-view-fail`. Found by a model that compared SQL with Spark.

- **Symptom.** `CAST(value AS INT)` in a view failed on rows that its only reader rejects, once another statement read the view's other columns.
- **Cause.** A shared plan computes the union of its readers' columns for the union of their rows.
- **Fix.** `SharedPlanSplitter` gives readers with other fallible columns a copy of the plan, if the readers of such a column do not cover all rows.
  The copies still share each part that is not repeatable, such as a volatile call or row numbering.
  A `CASE` around the column would keep one plan, but cannot reach an expression below a join or in an aggregate.
- **Cost.** Such a view is evaluated once per group of readers, as in Spark. **Tests.** `SharedViewTest`, and the queries with `'Oslo'` in `queries.txt` of `SqlSemanticsTest`.
- **Aggregates that depend on the row order,** as in `first(CAST(...))` or a `sum` of doubles, cannot be copied. `SharedAggregateGuards` computes their argument only
  in the groups that a reader of the result selects by its keys, unless an expression that can fail reads that result.
- **Casts further below** such an aggregation, or below a window such as `row_number`, failed too. The guards now follow each column's uses through projections, filters,
  joins, unions, generators and other aggregations. A column that a filter, join or key reads keeps all its values.
- **Arguments of such a window function,** as in `lag(int(value))`, are now computed only in the partitions that a reader of its result selects.
- **Over 16 different filters** disabled the shared filter. That limit now applies only to a plan without a column that can fail.
  Each filter then runs on the view's input rows: 1,500 readers of an aggregation of 3 million rows took 13.0 s instead of 5.6 s (one run each, on a loaded machine).
- **`QUALIFY`.** A filter on a selected partition key did not pass the window, which reads the input column and not its copy. It now does.
- **Refuted.** Below a random filter, Spark also evaluates a cast for the rows of all readers: `SparkQueryTest.castsAllRowsOfASharedRandomViewAsSparkDoes`.
- **The select list** is evaluated before a window that only `QUALIFY` has, and so for rows that it rejects. Evaluating it later was not built:
  the columns that reach a window break its ties, so existing scripts would silently keep other rows. Instead `PostponedCasts` evaluates a cast as `try_cast`, keeps the inputs of an invalid row
  in one more column, and raises the error after `QUALIFY`. [Other errors are not postponed](qualify-fails-on-rejected-rows.md), as in Spark. Test: `castSkipsRowsThatQualifyRejects`.
