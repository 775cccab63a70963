# The comparisons with Spark and DuckDB excused or avoided too much

Known bugs K46, K47 and K50, found by a model that read the tests.

| Before | Now |
| --- | --- |
| Any failure beside a NULL | [Fixed](bug-unneeded-value-fails-query.md); the rule names only the position of `split_part` |
| Any failed cast in a `try_` function | Fixed, and the rule is deleted |
| Any NULL of four `try_` functions where Spark fails | Only a malformed string literal beside a column, in three of them |
| Any `percentile_approx` result with 16 digits | Each value must equal Spark's as a double |
| 15% of the clause queries, which Spark cannot resolve | Must equal Spark's rows for the same query in layers (`ClauseQuery`). This found [one wrong result](bug-window-argument-misses-group-key.md) |
| No rule covered an overflow of Spark's partial `sum` (seed range 81000) | No rule either: the rows must equal those of Spark's sum of decimals |
| Table changes never had a plain `<>` | Lineal gets it, and only Spark the test for NULL that avoids its bug |
| Spark never merged on read in a compared change | It does, unless the source of a former partition field is dropped, on which it fails |
| A replacement kept or promoted each type | It also chooses incompatible types |
| Queries that DuckDB cannot run, and one refusal, were skipped without limit | Both are identified by their messages and bounded. The former must give equal rows under all plans |
| `WebUiTest` skipped without `chromedriver` | It fails |

The table comparison still has no REST catalog, concurrent commit, declared narrow type or `MERGE` that Spark gets wrong; other tests cover these without Spark.
