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

## Left as they are

| Case | Behavior |
| --- | --- |
| A subquery correlated by other than equality | Sees an outer `-0.0` as `0.0` |
| A literal written directly in `ROLLUP('x')` and again in the select list | Keeps its value in the totals |
| A filter that can fail, above an inner join or in `HAVING` | May run on rows that would have been removed, and fail the query |
| `sum` beside `count(DISTINCT ...)` | A subtotal can overflow, which is an error |
| `try_cast` of a map with an invalid key; `grouping(alias)` | Errors |
| `DECIMAL(38, 18)` compared with `DECIMAL(38, 0)` | Rounds to their common type |
| 64 MiB of heap per core | Wide rows can end the worker. A heap dump showed no leak, but about 21 MiB of buffers per slot beside its operators: Parquet chunks and pages, compression and spilling |
| A `BROADCAST` hint on a table that exceeds memory | Correct, but every task reads the table again |

## Structure

A duplicate search gave 219 pairs, of which 204 share only their shape: options, constructors and registration tables. Six things
were really written more than once, and merging them removed about 245 lines. The one that mattered was the total order of
values: the operators and the functions each had their own, and a join and a comparison agreed only while both did. It is now
`ValueOrder`. The window analyzer was split into three classes, and ten methods were renamed. A script found no unused code.
