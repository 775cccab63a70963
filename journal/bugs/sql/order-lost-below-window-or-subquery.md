# A window or subquery loses the order of a CTE

Script: `sql-6-order-by-of-cte-lost-below-window-or-subquery`. Found by a model that compared SQL with Spark.

- **Symptom.** `first` returned the oldest event of a CTE sorted newest first, if a step between them had a window function or a subquery.
- **Cause.** Both shuffle the rows, so the step had no order, and the sort was removed as unobserved.
- **Fix.** A `SELECT` that has added either sorts by its input's order again; the optimizer removes that sort where nothing observes it.
- **The same mistake elsewhere.** A `BROADCAST` hint hid the order, and `LIMIT` above a volatile filter gathered the sorted tasks in any order.
- **Cost.** A statement that returns or writes such a step now sorts it. **Test.** The section Order in `queries.txt` of `SqlSemanticsTest`.
