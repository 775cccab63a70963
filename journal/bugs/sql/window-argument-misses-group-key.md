# A window function's argument did not match another spelling of a group key

Found by the comparison with Spark, once it checked the queries that Spark cannot resolve.

- **Symptom.** With `GROUP BY ROLLUP(a, b, int(b > a))`, `count(int(a < b)) OVER ()` also counted the totals that omit the key. `count(int(b > a)) OVER ()` did not.
- **Cause.** Key matching was off in these arguments, so that constants keep their values. The expression was then computed from `a` and `b`.
- **Fix.** Only constants are excluded. **Cost.** None. **Test.** `query_results.txt`.
