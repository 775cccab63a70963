# A view took its input's column for its own expression, and Spark's views were refused

Found by a model tester, before the release of 0.4.1. Both came from [matching only expressions by position](view-columns-changed-silently.md).

- **Showed as:** `w` is `SELECT * FROM u`, and `u` changes from `sum(a), sum(b)` to `sum(b), count(*)`. `w` returned the new values under the old names, which 0.4.0 refused. Spark's views were refused if they had `current_date`, `current_timestamp` or the cast of a nested field without an alias, or a `PIVOT` with such an aggregate. 0.4.0 read them.
- **Cause:** one set had the expression names of the whole job, including those of other views and statements. It lacked the names that do not come from an expression's text.
- **Fix:** each view records the names that its own text generates, including those.
- **Rejected:** matching each stored name that has a parenthesis by position, because a table's column can have one.
- **Cost:** A view over `*` of another view must be defined again if another engine replaces that view and names its expressions differently.
- **Tests:** `CatalogViewTest.viewIsRefusedIfAnExpressionOfItsInputIsGone`, `RestCatalogViewTest.viewOfSparkMayHaveAnotherNameForAnExpression`.
