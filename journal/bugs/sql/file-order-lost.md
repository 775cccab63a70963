# The order of a file's lines was lost

Found by a model tester. `row_number().over(Window.orderBy(lit(1))) > 1` dropped a record instead of the title, a forward fill filled nothing, and `header.union(records).union(trailer).coalesce(1)` put the trailer in the middle of 3 million lines.

**Cause.** SQL guarantees neither order, but Spark keeps both. A window broke its ties by the rows' values, and `coalesce` is a shuffle.

**Fix.** `SourceOrder` adds deterministic keys: a file's index and the row's position, the index in `VALUES`, and the index of a union's input. They are added during analysis, so the result is the same for every plan.

| Option | Why not |
| --- | --- |
| `monotonically_increasing_id` | The stage becomes `RANDOM`, and no filter can pass |
| A position that the stage planner adds where the input is not shuffled | A view with two readers is shuffled, so the result would depend on the plan |
| The same for Iceberg tables | A compaction would change the result, which value order does not |

A second tester found the order lost after a `LIMIT`, and with the constant keys `(SELECT NULL)` and a column of a literal. These are fixed. It was also lost through a cache, a subquery's filter and a Python map:

| Operator | Keys |
| --- | --- |
| A join with at most one row per left row, which every subquery expression is | Those of its left input |
| A cache or checkpoint | Stored as further columns (`OrderedTable`) |
| A Python map | The position of each result row. An input that is not streamed from its source is sorted first. Sorting every input would merge the four partitions of `range(0, 100, 1, 4)`, which the function can observe |

Other joins get no keys, because their order in Spark depends on its choice of a broadcast.

**Cost.** `coalesce(1)` of plain files sorts its rows by one or two integers. A cache of plain files stores those too. Neither was timed.

**Test.** `RowOrderTest.keepsTheOrderOfFilesWithoutASort`, and `test_caches_and_maps_keep_the_order_of_files` in `test_order.py`.
