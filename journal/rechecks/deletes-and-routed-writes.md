# Deletes from metadata, routed writes and row changes

A model that wrote none of the code tested it on separate processes. It found no lost or wrong row.

| Check | Result |
| --- | --- |
| 1,540 random predicates as a filter and as `DELETE`, against their projected values. Files of Lineal, Spark and PyIceberg; 10 types, 5 time zones, 5 metrics modes, evolved partitions, promoted types, position deletes, branches | Equal |
| 43 scripts with `DELETE`, and 48 races with Spark at both isolation levels, also with revisions | The rows, counts and conflicts of 0.4.1 |
| 10 seeded row changes of one table, under 3 settings | The rows of 0.4.1 |
| 4 deletes in a table of 20,000 files, two of them across a coordinator restart | The expected rows |
| Over 200 random partitioned or sorted writes, dynamic overwrites and scripts of `MERGE`, `UPDATE` and `DELETE` | DuckDB's rows and cardinality violations, in the right partitions. As in 0.4.1, `ORDER BY` with `LIMIT` does not order the files; the manual now says so |
| 75 further jobs, each with a killed worker, some with a killed coordinator: 35 routed, 15 rollbacks | DuckDB's rows, with the draws of one attempt |
| Files of 1.1 million rows in 22 partitions, with late rows | 22 in 0.4.1 and now. With 400 scan tasks, 22 and 36. After an `UPDATE` of half of the rows, 31 and 40 new files |
| `ROUTED_ATTRIBUTION`, seed 9154, on an overloaded machine | 7 jobs succeeded. The run was stopped during the eighth, before the checks of cleanup |

`VariantPlanTest` now requires that the plan without deferral exceeds each limit, and `WorkloadPlanTest` that `ROUTED_ATTRIBUTION` is routed.

Not run: S3, a REST catalog, equality deletes and imported files.
