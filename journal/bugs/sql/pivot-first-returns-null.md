# PIVOT with first or last returns NULL for a cell that has a value

Script: `sql-4-pivot-first-returns-null`. Found by a model that compared SQL with Spark.

- **Cause.** Spark has two rewrites of `PIVOT`. Unless all results are numbers or booleans, it makes `first` and `last` skip NULL. We copied the two rules for
  empty cells, but not this one. No generator of the comparison with Spark produced a `PIVOT`.
- **Fix.** `PivotAnalyzer` finds the result types first, and then selects both rules. `any_value` skips NULL too; Spark's can be NULL because of another cell's row.
- **Cost.** None. **Test.** `SparkQueryTest.pivotsAsSparkDoes` with the new `PivotQueries`, and `query_results.txt`.
