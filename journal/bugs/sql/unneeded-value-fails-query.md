# Queries failed on values that their result does not need

A known bug, which models found in comparisons with Spark. Each case was rerun beside Spark 4.3.0.

| Case | Spark | Fix |
| --- | --- | --- |
| An argument beside a NULL | Succeeds if the NULL comes first; a division starts with its divisor | `ShortCircuitNode` uses that order. It runs the plain call until a data error occurs, and from then on selects the rows for each argument |
| A string in `try_add` and the other `try_` operators | NULL | The implicit cast is a `try_cast` |
| An unused scalar subquery with several rows | Succeeds | Column pruning removes its join |
| A conjunct after a subquery | Succeeds after a scalar subquery, fails after `IN` and `EXISTS` | It is a prefilter below the subquery and a recheck above it |
| A join key on a row that an earlier key rejects | Fails with every hash and merge join | None: it equals Spark's, and docs/reference/sql.md states it. `SparkQueryTest.computesEachJoinKeyForAllRowsAsSparkDoes` replaces the test that was expected to fail |

A key that is NULL on error would drop a row whose error the query needs. Evaluating it after the other keys would make `a.country = b.country AND int(a.id) = b.id` quadratic.

Guarding each argument by itself was rejected: `regexp_extract` shares its argument nodes between calls, so one call's NULL would have reached another.
The short circuit stores each operand in the frame, because evaluating it again doubles the time at each level of a chain.
A call with a volatile argument or a user function has none, since the second evaluation would repeat that call.

**Cost.** One slot lookup per argument and page, and the columns of a rechecked conjunct pass through the subquery's join; not measured. **Test.** `UnneededValueTest`.
