# A rewrite refuses a map that the query only carries

Script: `sql-7-large-partitioned-write-with-map-is-refused`, `sql-8-count-distinct-beside-map-aggregate-is-refused`. Found by a model that compared SQL with Spark.

- **Symptom.** A large partitioned write of a `MAP` column, and `count(DISTINCT x)` beside `max_by(map, ...)`, failed with an error about `xxhash64` or `max`.
- **Cause.** Those functions refuse maps, whose order a user must not observe. The planner resolved its own calls by the same rule, although they only spread rows or pick the one value that is not NULL.
- **Fix.** `Functions.resolveInternalCall` omits that check. All aggregates that rewrites add use it, as do the hashes of writes and sort samples.
- **The same mistake elsewhere.** `collect_list` of maps over a sorted subquery, which adds `sort_array`; and workers, which repeated the check for the aggregates of a logged plan.
- **Cost.** None. **Test.** `MapColumnTest`.
