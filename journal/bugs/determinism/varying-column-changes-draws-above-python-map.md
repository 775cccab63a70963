# A timestamp column changed the draws above a Python map

[Storing the rows](../../stored-draw-inputs.md) has replaced this fix, and closed its open case.

- **Found by** a model tester. It was a regression from 0.4.0.
- **Symptom.** The output of `mapInPandas` had `current_timestamp()`. Of 1,000 rows, 146 were in neither of `rand(42) < 0.8` and `>= 0.8`, and 160 in both, although the column was dropped before the draw.
- **Cause.** The row's key was a hash of all output columns.
- **Fix.** The key is the row's number in a sort of all rows by their values (`PythonRowOrder`). Columns that may vary come last, where they order only rows that are otherwise equal. A column that shifts equally in all rows changes no number. The number is a running `count`, which is a `BIGINT` and runs on many tasks.
- **Rejected, untried.** The position in a task [depends on the division into tasks](../sql/filter-renumbers-rows.md). A hash of the columns that the draw's reader sees differs with and without a cache. A hash that omits the clock's columns misses the time that the function itself adds. A window by one stable column would run on one task if that column is constant.
- **Limits.** The planner cannot see what a function computes. Draws still change if it returns other rows in each job, or if a random string or integer of its own sorts before the columns that identify a row. A cache below the map hides that a column is an unseeded call, which matters only if that column precedes those.
- **Test.** `test_draws_after_a_map_ignore_columns_that_differ_between_actions` in `test_order.py`.
- **Cost.** A range sort replaces a hash shuffle, for a seeded draw above a Python map and for a cache of one. The table has the median seconds of three runs of `mapInArrow(identity).sample(0.5, 1).count()`, on one worker with two cores of a busy host. No larger cluster was measured.

| Rows | Hash | Rank |
| --- | --- | --- |
| 3 million of three short columns | 1.85 | 2.07 |
| 100,000 arrays of 128 floats | 2.08 | 2.83 |
| 600 strings of 256 kB | 0.44 | 2.02 |
| 20,000 of 300 columns | 0.50 | 1.91 |

## Open: a random column that sorts first

A map returns `trace string, user string`, with its own UUID in `trace`. The two halves of a split had 258 of 300 users; Spark 4.1.2 and release 0.4.0, which draw by position, had all. With `user` first, or with the input's `id` instead, Lineal has all too. `DataFrameTest.drawsRepeatAboveAMapWhoseFirstColumnIsRandom` is expected to fail.

| Option, untried | Why not |
| --- | --- |
| Sort the columns that the query does not read last | Two actions that read different columns would draw differently, even above a deterministic function |
| Sort by position before the added columns | Draws above a deterministic function would depend on the division into tasks again |
| Sort strings that look like UUIDs last | It breaks rows that a stored UUID identifies, and misses other random values |
