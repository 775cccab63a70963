# Spark compatibility

The function tests compare single expressions with Spark, and the differential test compares random
queries with DuckDB. Neither shows what happens to a script as analysts write it. We ran 205 such queries
(sessions, funnels, cohorts, deduplication, JSON and URLs, nested data, time zones, decimals, empty inputs,
subqueries, grouping sets, frames, and deliberate mistakes) on Spark 4.3.0 and on a cluster of two workers, with and
without broadcast joins, and compared rows and types. The tables had up to 3,000 rows, with NULLs in most columns.

## Different answers

| Finding | Decision |
| --- | --- |
| A Parquet map was an array of structs, so `explode` gave one column instead of two | A `MAP` type |
| A window function beside a generator saw the rows before the generator | Windows are now evaluated after it |
| `rand(seed)` and `REPEATABLE` ignored the seed | Refused. Spark's values depend on the partitioning and the row order; ours would also depend on the batches, so a seed would promise what it cannot give |
| `ORDER BY` in a subquery did not order `collect_list` | Documented. Spark keeps that order only by accident of its plan |
| `x IN (subquery)` in a select list was NULL, and false in Spark | Kept, as the standard says |
| A lateral subquery with `LIMIT 2` and a cast in its correlation gave 130 rows, and 1 row in Spark | Kept. Without the cast both engines agree |
| `INSERT OVERWRITE t` replaces the column names and types of an existing table with the query's | Documented, and still a trap for a script that declares its table first |

A wrong guess: `row_number() OVER (ORDER BY event_id)` beside `explode` still differed after the fix, because the
generated rows tie. `count(*) OVER ()` is the test that can tell.

## Maps

A map has the layout of an array of key and value structs, so operators, shuffle and spill needed no change. We
considered a flag on `ARRAY` instead of a new kind; then every array function would have accepted maps. Entries keep
their insertion order, so equal maps can differ in bytes, and `GROUP BY` refuses them: as an array, one map column
gave 359 groups where Spark has 118.

## Lambdas

A lambda and its parameters are ordinary calls, so column pruning, substitution and the determinism analysis see the
body without new cases. Parameters are numbered by nesting depth, which makes two spellings of one lambda equal, as
`GROUP BY` needs. The compiler turns the body into a program over a page of elements. `aggregate` advances all arrays
of a page by one element per step. Only the comparator of `array_sort` runs row by row.

## Errors before the job starts

Patterns, zones and units were parsed at the first row, so a typo failed on a worker without a position. They are now
parsed when a call is compiled, and the planner compiles each call that has a string literal. The replacement of
`regexp_replace` stays lazy, because Spark accepts a malformed one that never matches. `LIKE` escapes, group indexes
and format strings still fail at run time.

The unit of an interval cast was read from the compiled expression, so it depended on whether the optimizer had
merged two projections. The analyzer now derives it from the column's sources, or refuses.

## Scans

A CSV batch that `LIMIT` stopped did not verify where the next batch starts. No bounded look-behind is sound, because a
quoted value can be as long as a row. The batch now parses its remaining rows without converting them, so a filtered
`LIMIT` reads the whole file. An unfiltered preview runs in one task, and `quote=none` needs no check.

A file of 600 double columns with 1 MiB pages and dictionaries ended a JVM with a 1 GiB heap. Freeing the compressed
page after decompression was not enough, since one page and one dictionary per column are 1.2 GiB. The scan now
reports its memory to the operators' budget and fails with a named error at half of the heap. Reading such a file in
less memory needs streaming decompression, which is not built.
