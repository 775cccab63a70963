# The order of a sort was lost

Found by a model tester (`plans-4`, `plans-5`, `connect-3`, `connect-6`, `user-6`). `dropDuplicates` kept the oldest row after `explode`, `cogroup` got unsorted rows, `orderBy().repartition(1)` exported an unsorted file, and 200 projections after `ORDER BY` lost the order or, under `LIMIT`, rows.

**Cause.** `Plans.findOrderings`, `SortRules` and the stage planner each had their own list of operators that keep an order. `LIMIT` also decided from the logical plan that its stage reads no shuffle.

**Fix.** `RowOrder` is the only list, and every shuffle that a consumer can observe sorts again by its keys.

| Operator | Keys | Rejected |
| --- | --- | --- |
| Generator | The input's, then the element's index. The rows do not follow these keys if the input has ties, so the order is marked inexact and makes no sort redundant | A position from `monotonically_increasing_id` keeps tied rows' elements adjacent, but is volatile, and blocks the pushdown of filters |
| Python map | The position of each result row. The stage is nondeterministic anyway | None of the function's columns need follow the order |
| `UNION ALL` with a sorted input | The input's index, then its keys | New key columns per input grow quadratically in a loop of unions, so inputs share them. `index - 1` for the left input adds a projection per union, and exceeds the nesting limit at 200 |
| Repartition | The input's, within each partition | |
| Stage boundary in a chain | The input's, which are carried through the projections | |

`LIMIT` now looks at the physical operators before it takes one task.

**Cost.** A repartition of sorted rows sorts each partition. An observed union with a sorted input sorts all its rows, and the rows of an unsorted input tie, so they are in one task.

**Tests.** `RowOrderTest`, whose shuffles permute the rows, and `DataFrameTest.keepsTheOrderOfASort`.
