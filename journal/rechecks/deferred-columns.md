# Deferred columns and row sources

A model that wrote none of the code tested them on separate processes. The logs had up to 320,000 wide rows, with duplicates, NULL keys and ties that differ only in a URL. The reference was `scan.late_materialization=never`.

| Check | Result |
| --- | --- |
| 281 generated scripts over Parquet, JSON, CSV and Iceberg with deletes; 86 also in DuckDB, and 101 in release 0.4.1 | Equal rows. Two scripts with two bad rows each reported either error |
| 233 scripts with generated expressions over padded columns and draws; 360 over partitions, nested types and malformed text | Equal rows and error codes |
| 666 scripts whose wide output needs few rows, with `LIMIT`, `COMMIT` and failing casts | Equal rows, error codes and published tables |
| 42 PySpark jobs, and 90 with `first`, `last` or `max_by` of several columns | Equal rows, and each picked row was an input row |
| 10 changes such as `MERGE`; 16 archives with their `DELETE`; 8 changes of an input file after its first scan | Equal rows; no row lost; the pinned rows or `INPUT_CHANGED` |
| 50 jobs with one or two kills of a worker or the leader, with and without checkpoints, on workers of 450 to 700 MB | Equal rows and one attempt tag. The last 18 ran after the fixes |
| New seeds of the differential tests | [A sample was not repeatable](../bugs/determinism/sample-above-a-spilled-join.md). Their runner had also hidden any error of a speculating attempt. Both fail if the planner ignores wide tie columns and omits a ranking's check |

Five of 12 further spellings had no narrow plan on 2 million clicks. Sizes are relative to the input.

| Spelling | Shuffles | Random stage | In 0.4.1 |
| --- | --- | --- | --- |
| Deduplication by `max(struct(click_ts, ...))` | 3.32 | 1.55 | Equal |
| Deduplication by a join with `max(click_ts)` | 2.07 | 0.24 | Equal |
| `GROUP BY ALL` with `count(*)` | 0.64 | 0.24 | Equal |
| A final `FULL JOIN` | 0.35 | 0.22 | 3.16 and 1.54 |
| A draw under `nvl2`, which now gets the sparse plan | 0.34 | 0.22 | 0.40 and 0.22 |

Not run: Python functions, object stores, equality deletes, pauses and a standby's takeover.
