# Session objects

A model that wrote none of the code tested stored draw inputs, readers, the shell's views and the session endpoint, on clusters of separate processes.

| Check | Result |
| --- | --- |
| Two filters on one draw above joins, unions, groups, cogroups, subqueries, views and `MERGE`, and one action beside a frequent writer | They partition the rows |
| The same with a filter or sort by a dropped column | [Fixed](../bugs/determinism/dropped-column-changes-draws-above-a-function.md) |
| The same with an append to another partition between the two actions | The function runs again, and the halves had 149 of 200 rows. The manual now names this case. A key of only the pruned files is not built: a cache below the filter would change it |
| An overwrite of the source of a split or a new cache | [Fixed](../bugs/commits/overwrite-from-a-split-removes-an-append.md), except across a failover |
| A nondeterministic UDF in the draw's own SQL statement | Not stored, and consistent within the statement. Storing it would give a repeated `INSERT` the same UUIDs, so the manual now says so |
| Three clients on S3, while 3 leaders and 6 workers were killed | All 29 splits were exact, and the 378 stored objects were deleted at the session's end |
| Nine readers and views of a session that 0.4.1 has created | As documented: only the old cache refreshes another reader of its path |
| 540 requests with an altered `session`, and restricted tokens | No access beyond the token's. Null names or types and an unknown time zone gave `INTERNAL`, and the endpoint answered an `INSERT` with 200 and ignored it. Both now give `INVALID_ARGUMENT` |
| 69 queries with decimal parameters, struct names and casts against Spark 4.1 | Equal, except that Spark refuses two |
| 7 Avro tables with mixed units | 6 are refused, and timestamps are converted |
