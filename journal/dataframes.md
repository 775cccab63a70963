# DataFrames share the SQL analyzer, and travel as text

## Problem

PySpark sends trees of relations, in which a column is a name and the id of the DataFrame that it was taken from. Everything around the planner assumed text: the job request and its digest,
temporary views, the history, error positions, and the origins in `explain`.

## Options

| Option | Result |
| --- | --- |
| Nested SELECT statements | Names cannot identify duplicate or dropped columns, and the parser refuses over 100 levels. Not built |
| A tree of records beside the SQL in the request | Needs a second form of the request, of stored views and of positions, and a rendering for people. Not built |
| Logical plans built by the server | Repeats name resolution, coercion, windows and subqueries. Not built |
| **A flat list of steps in the grammar** | One production of 45 lines. Writers become ordinary statements around it, views store it, and failover needed no change |

A step is analyzed when it is first read, so a subquery sees its reader's scope. A step with several readers is a shared plan, like a CTE, and so draws once.
A column that passes through a step keeps its identity and gets the step's id in a linked list, so a chain of `withColumn` creates one column per step.

## Seeds

PySpark inserts a seed into `rand()`, so in Spark two actions see the same values, and programs rely on that to split a table.

| Option | Result |
| --- | --- |
| Remove every generated seed | `r < 0.8` and `r >= 0.8` in two actions would overlap silently |
| Keep every seed | Calls in lambdas and join conditions were refused, although their user wrote no seed |
| **Keep it, and remove it where it would be refused** | Chosen. The seeds below `randomSplit` are never removed |

With a seed, the attribution job lost its exception rows, for two reasons. A group's key for draws is the least key of its rows, but the least row id survived.
And the key column made the list of hot visitors look like a dimension table, which every row matches. Now the least key survives, and the estimate ignores that column.
A key from the group's values was rejected, because the first scan would have to read the URLs again.

A row key has 64 bits, too few for `uuid()`: among 700 million rows two are equal with a probability of 1.3%. A seeded UUID therefore also hashes the row's columns.

The attribution job on 8 million realistic clicks (seed 90417), one worker of 3 cores, medians of 5 alternating runs after 2 warm-up runs.
The machine's load average was about 75, so the wall times do not establish the target of 1.05 times the SQL's time.

| Program | CPU seconds | Ratio | Wall seconds (range) |
| --- | --- | --- | --- |
| SQL | 27.7 | | 16.2 (11.2 to 27.7) |
| `F.expr("rand()")` | 28.0 | 1.01 | 16.5 (10.2 to 25.2) |
| `F.rand()` | 30.3 | 1.09 | 19.7 (11.1 to 30.7) |

## What failed

| First version | Failure | Now |
| --- | --- | --- |
| Local data as literals | 100,000 rows of three columns took 7.5 s, and a million exceeded the script's limit | Parquet in the session's directory: 0.7 s and 2.3 s |
| One stage for a chain of projections | 500 dependent `withColumn` calls exceeded the depth of 400 | A stage ends after 200, and each task keeps its rows |
| JSON fields sorted through a declared schema | A declared schema ignores unknown keys, so a key outside the sample would have vanished | The inferred schema is reordered afterwards, and such a key fails the job |
| A CSV schema passed on unchanged | A partition column in it shifted the fields | Partition columns move to the end |
| Hidden keys of `USING` got later plan ids | `joined["key"]` was ambiguous in 7 of the first 60 generated programs | They get none |

## PySpark's doctests

708 docstrings of PySpark 4.1.2 have an example and name no other host. 683 pass on Spark's own server.

| Step | Passing |
| --- | --- |
| The translation, and about 40 added functions | 452 |
| Spark's names for unnamed columns, such as `SQRT(x)` and `round(x, 0)`; sketches, bitmaps and AES | 560 |
| Exports, the CSV functions and `spark_partition_id` | 581 |
| Python functions, with the cache and the function catalog | 589 |
| `foreach`, the names of registered functions, `collation` | 593 |

The others need variants, XML, Python table functions, barrier mode, streaming, Spark's random generator or plan text, other output formats, or a database named `default`.
