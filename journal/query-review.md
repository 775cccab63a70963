# Review of query results

## Problem

The [release review](release-review.md) did not read the operators, functions or shuffle. The differential tests ran in one
process on small tables, so no query that spilled or split a skewed partition had been compared with a reference on real workers.

## Method

A model that had written none of the code read `execution`, `functions`, `worker`, the shuffle's formats and readers, and the
planner's analysis, rewrites and determinism labels. It tried about 115 edge cases that the reading suggested, and read the
optimizations of the operators, the shuffle codecs and Parquet as they were merged.

`SpillDifferentialTest` is new. It runs random joins, aggregations, windows and set operations on two worker processes with 320 MiB
each. Its two tables have 200,000 rows, and one key holds 30% of them. It fails unless some query spills and some partition is split.
To check the test, the match marks of multi-pass joins were dropped and unsafe skew splits were allowed: 5 of its 15 default queries failed.

| Test | Commit | Result |
| --- | --- | --- |
| `SpillDifferentialTest`, 256 MiB workers | ef32367 | 34 of 36 equal. Two jobs failed because their workers ran out of heap; see below |
| `SpillDifferentialTest` | b25a9d4, 48246f9, 5ce4a0c, 6a3211f, 707cb73 | 24, 48, 72, 48 and 36 queries, all equal |
| `SpillDifferentialTest`, 500,000 rows | 2742d7e | 36 queries, all equal |
| `DifferentialTest`, 8,000 seeds | 2f2e780, 2742d7e, 707cb73 | 7,962 equal, 38 skipped |

## Findings

Random queries found no wrong answer. Reading found five, all in the planner, and each was reproduced before its fix.

| Case | Fault | Fix |
| --- | --- | --- |
| A constant as a key of `ROLLUP` or `CUBE` | It kept its value in the totals | NULL, like any other key |
| A filter that tells `-0.0` from `0.0`, on a key | It moved below the aggregation or window that treats them as equal | It stays above |
| Floating-point `sum` or `avg` over a `ROWS` frame | Labelled deterministic, although its rounding varies between runs | No longer deterministic |
| A `RANGE` frame on a `DECIMAL(38, 18)` key | Adding the offset rounded the key to 17 places, which merged distinct keys | The key keeps its scale; an overflow is an error |
| A `RANGE` frame on a `FLOAT` key | The offset was added in double precision | Single precision |

Two suspected defects were real. The worker's tests for both fail when the fixes are reverted.

| Case | Fault | Fix |
| --- | --- | --- |
| SIGTERM while there is no leader | The worker exited with its segments | It waits for the next leader, and drains |
| One task runs longer than `progress.timeout_seconds` | The job failed | Workers report a batch's steps. Only a new maximum counts, so a task that keeps restarting still times out |

## Edge cases against Spark

The review left two wrong results and several false errors. While fixing them, a model wrote 600 queries from a reading of the
analyzer, over tables of up to six rows. Each ran on Spark 4.3.0, and here with and without broadcast joins. Of the first 414, 84
differed where Spark had an answer. Random queries had missed them because their reference is DuckDB and their names are unique.

| Case | Fault | Fix |
| --- | --- | --- |
| A subquery correlated by other than equality | Grouping the outer values turned `-0.0` into `0.0` | Floating-point values, nested ones too, are grouped and matched as text, and decoded once per group |
| A large `EXISTS` or `IN` subquery | Its deduplication did the same | Only if the conditions are plain comparisons |
| `ROLLUP('x')` with `'x'` in the select list or `HAVING` | The literal was folded before the keys were known | Keys are recognized by their text first |
| `SELECT k + 1 AS k ... GROUP BY k + 1 HAVING k + 1 = 3` | `k` was the alias | The same recognition |
| `1 + k` beside the key `k + 1`; `k BETWEEN 1 AND 2` beside the key `k >= 1` | The first was not matched, and half of the second was | As in Spark |
| `grouping_id()` with `GROUPING SETS` beside other keys | Bits in the order of the expanded sets | In the order of the text |
| `GROUP BY ALL` | Grouped by a generator's output, which multiplied counts; ignored a sole constant key | As in Spark |
| `LIMIT` over an ordered CTE with two readers, or over an ordered derived table in a correlated subquery | The order was lost | Each reader repeats the sort |
| `lag(x, 1, default)`, `PIVOT` values | Both sides took a common type, so `lag('01', 1, 0)` was 1 | The column's type |
| `x / (1 + 2)` on a decimal | The folded operand counted as a literal: 6 digits instead of 13 | Only a written literal counts |
| `x = 1` on a `DECIMAL(38, 30)` | The literal took 10 digits, and `x` was rounded | It takes 1 |
| `(a, b) NOT IN ((1, 2))`; `t.*` after `USING`; `count` in an empty `PIVOT` cell; `+'01'`; an alias `all` | Differed from Spark | As in Spark |
| `QUALIFY k = 1`, where `k` is a window's alias and an input column | Filtered by the column | Refused; Spark refuses it or takes the alias, depending on the select list |

Wrong guesses: Spark also rounds a `DECIMAL(38, 18)` that is compared with a `DECIMAL(38, 0)`, in joins, `IN` and `INTERSECT` too, so
that stays. A test expected a second `'x'` to keep its value beside the key `'x' AS k`; Spark gives NULL for both. And Spark is no
reference for `-0.0`: it lost the sign in three correlated subqueries, and a row in a join.

The remaining differences are refusals, those in `docs/`, and four in which Lineal follows the text of the query: `1 < k` is not the
key `k > 1`, `-1::string` negates a string, `-(3)` is a literal in decimal arithmetic, and a `RANGE` frame of one month includes rows
that Spark's frame has already passed at the end of February. An integer that repeats a key of `ROLLUP` counts as a column in decimal
arithmetic, so a quotient gets more digits than in Spark. An unused scalar subquery with several rows fails only here.

## Scripts and syntax against Spark

A second model read the filter pushdown and most of the fixes above, and found no wrong result in them. It then ran 328 scripts on
Spark 4.3.0, and here through a coordinator and a worker with two plan settings. Coercion, window frames, empty aggregates, outer joins
with filters that can fail, and nested keys gave no wrong answer. Nor did 29 filters across a change of daylight saving time, on three
Iceberg tables and three directories that Spark wrote. Most faults were in the grammar and between statements.

| Case | Fault | Fix |
| --- | --- | --- |
| `a = b IN (...)`, and the same with `BETWEEN`, `LIKE` or `IS DISTINCT FROM` | Calcite's precedence | The comparison binds first, so `x IN (1) = true` needs parentheses, as in Spark |
| `a CROSS JOIN b PIVOT (...)` | Pivoted only `b` | Pivots the join |
| `"a""b"` | Lost the quote | Keeps it |
| `1 <> 2` beside the `ROLLUP` key `1 != 2`; likewise `=` and `==` | Kept its value in the totals | NULL. A constant key that is respelled otherwise, as with `::` for `CAST`, is refused |
| `collect_list(x) RESPECT NULLS` | Dropped the NULLs | Refused |
| `struct(m['a'], f(x).y, *, 1)` | Other field names, which `to_json` shows | As in Spark |
| A view with `*` whose input is redefined | Gained columns, and its column list named the wrong ones | Keeps its columns, by name |
| A view that takes a table's name | Earlier views read it instead of the table | They keep the table |
| `INSERT ... BY NAME` of a struct with reordered fields | Swapped the values | Refused |
| `INSERT OVERWRITE t (y)` | Omitted columns became `STRING` | They keep their types |
| An `INSERT` that gives a partition column last, although it was declared earlier | Swapped the values, unlike a Spark table `USING parquet` | Refused if the query's column has the partition column's name |

Moving partition columns to the end was rejected: existing scripts that insert in the declared order would then swap values
instead. So an unnamed value, as in `VALUES`, still goes by the declared order.

Not imitated: Spark truncates the key in `map(1, 'a')[1.4]`, stores an empty partition value as NULL, and types `NULL / 1.0` as
`DOUBLE`. In the repeated hour it merges two timestamp partitions, and drops a row from `CAST(t AS TIMESTAMP_NTZ) <= constant`. In the
skipped hour, its `timestampdiff` of two `TIMESTAMP_NTZ` values an hour apart is 0.

## Filters that can fail

`a JOIN b ... WHERE 10 / a.x > 1` failed on rows that the join would have removed, as it does in Spark.

| Option | Verdict |
| --- | --- |
| Do not push such a filter | Every filter with integer arithmetic or a cast of a string would shuffle the whole table. Not built |
| Push it with `try_` functions | Few functions have one, and `int(s) IS NOT NULL` would drop malformed rows silently. Not built |
| Push a `prefilter` that keeps the failing rows, and `recheck` above the last join | Chosen. The surviving rows carry the filter's columns through the joins, and are evaluated twice |

Filters of functions that cannot fail move as before, and the plans of the 22 TPC-H queries, the examples and the Parquet
pipeline benchmarks are unchanged. Beside a distinct aggregate, a `BIGINT` is now summed as a decimal, so a subtotal cannot overflow; a decimal
of over 28 digits or an interval gets its own pass. CPU milliseconds on one thread of a loaded machine, three alternating runs:

| Query | Before | After |
| --- | --- | --- |
| Broadcast join of 30 million rows, half of which pass `id + 1 > n` | 169, 148, 212 | 236, 191, 190 |
| `sum(id), count(DISTINCT id % 1000)` of 30 million rows | 202, 198, 271 | 278, 263, 257 |
| Join of 1 million rows, half of which fail the prefilter | Error | 1,642, 1,650, 2,056 |

The cost of shuffling a wide column for its recheck is not measured.

## Left as they are

| Case | Behavior |
| --- | --- |
| A join key that can fail; a conjunct that can fail after one with a subquery | Runs on rows that would have been removed |
| 64 MiB of heap per core ([since prevented](operator-memory.md#small-heaps-and-long-values)) | Wide rows can end the worker. A heap dump showed no leak, but about 21 MiB of buffers per slot beside its operators: Parquet chunks and pages, compression and spilling |
| A `BROADCAST` hint on a table that exceeds memory | Correct, but every task reads the table again. The hint is now ignored for a whole table above 2 GiB; a filtered input keeps it, because overriding such estimates is its purpose |

## Structure

A duplicate search gave 219 pairs, of which 204 share only their shape: options, constructors and registration tables. Six things
were really written more than once, and merging them removed about 245 lines. The one that mattered was the total order of
values: the operators and the functions each had their own, and a join and a comparison agreed only while both did. It is now
`ValueOrder`. The window analyzer was split into three classes, and ten methods were renamed. A script found no unused code.
