# The comparisons with Spark and DuckDB excused or avoided too much

Known bugs, found by a model that read the tests.

| Before | Now |
| --- | --- |
| Any failure beside a NULL | [Fixed](unneeded-value-fails-query.md); the rule names only an argument of `split_part`, `right`, `regexp_extract` and `concat` of arrays |
| Any failed cast in a `try_` function | Fixed, and the rule is deleted |
| Any NULL of four `try_` functions where Spark fails | Only a malformed constant string beside a column, in three of them, and overflows in `try_make_timestamp` |
| Any `percentile_approx` result with 16 digits | Each value must equal Spark's as a double |
| 15% of the clause queries, which Spark cannot resolve | Must equal Spark's rows for the same query in layers (`ClauseQuery`). This found [one wrong result](window-argument-misses-group-key.md) |
| No rule covered an overflow of Spark's partial `sum` (seed range 81000) | No rule either: the rows must equal the exact sums of the terms that Spark lists |
| Table changes never had a plain `<>` | Lineal gets it, and only Spark the test for NULL that avoids its bug |
| Spark never merged on read in a compared change | It does, unless the source of a former partition field is dropped, on which it fails |
| A replacement kept or promoted each type | A late step draws all types again. Only rows are compared after it, since Lineal gives such a column a new id, as documented |
| Queries that DuckDB cannot run, and one refusal, were skipped without limit | Both are identified by their messages and bounded. The former must give equal rows under all plans |
| `WebUiTest` skipped without `chromedriver` | It fails |

New seeds showed further differences. `sequence` of dates with an untyped NULL step is now refused, as in Spark, and [`ILIKE`](ilike-malformed-pattern.md) is fixed.
Later seeds are in [another entry](string-beside-date.md).

The table comparison now ends with declared narrow types: Lineal must fail exactly if Spark stores a value beyond them. With `--rest` it uses a REST catalog,
whose server runs a statement of Spark before it handles Lineal's commit. It still has no `MERGE` that Spark gets wrong, and no expiry in a REST catalog.

Table seed 130024 was a fault of the generator. Spark folded `c IS NULL` of a column without NULLs, and so converted a NaN that no row needed. Constants now depend on a hash of the row.
The first REST sequences, from seed 132000, ran Spark's row changes after Lineal had given a partition column another type, and so a new id.
Spark failed in 4 of 5 with `Cannot find field`, because the former partition field had lost its source. The concurrent steps now precede that replacement; Spark's failure [stays open](../tables/retyped-partition-column.md).
They also precede the replacement that keeps its ancestry only in Lineal, after which a rollback differed (seed 134008).

The concurrent steps first accepted any `COMMIT_CONFLICT`, and `created-at` was ignored on both tables. A conflict now needs a documented cause in Spark's table, and only Spark's table may have that property,
which the REST server adds to a staged creation. Seeds 4100 to 4109 showed no fault of Lineal. In two of them Spark failed with `Cannot find field`, because these steps lacked the other steps' change to copy-on-write.
