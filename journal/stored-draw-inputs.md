# Draws above Python functions that vary

## Problem

A seeded draw is a function of a row's key. Above a Python map, the key was the row's rank by its values, with the columns that might vary sorted last.
The planner cannot see what a function computes: with a UUID in the first column, the halves of a split had 258 of 300 rows. Each fix had added a class of column to the ranking.

## Options

| Option | Verdict |
| --- | --- |
| Key by position, as Spark does | Depends on the division into tasks. Release 0.4.0 had it |
| Store the draw's input | Two filters with their own `rand(7)` have different inputs. Not built |
| Cache the function's result, and discard it at the session's writes | Another writer's rows would silently be missing from a DataFrame that nobody has cached. Not built |
| **Store the result under a digest of its inputs' versions** | Chosen. It needs no invalidation, and the cache's job, failover and deletion apply |

- **The rank stays, by the columns in their order.** A position in the stored table would save the sort, but a program would draw other values in each run.
- **Only an action with a draw reads the stored rows.** All others run the function as before.
- **What varies below the function is stored first.** Otherwise `ids.join(ids.mapInPandas(f))` would get its random ids from two jobs.
- **A plain scalar UDF needs no storage by itself.** PySpark declares it deterministic, and a row's key does not depend on its result.

## Features that it meets

| Feature | What went wrong first, and the fix |
| --- | --- |
| Caches | A cache between two actions ran the function again. A cache now copies stored rows, and one below the function stands for the versions that it has read |
| Commits | An overwrite of the function's source had no scan of it, and so would not conflict. `SourceReads` adds the scans and their filters |
| One state per action | The job pinned its own target as missing, so it gets a copy of the action's versions. The stored table then counted as a further input, and any commit to the source restarted the action. Such a table now fits any state |
| Failover, concurrent actions | They find the same key, and follow one job |

`test_draw_inputs.py` has a test for each, and `bin/pyspark-differential sessions` generates chains of functions, views and draws.

## Cost

`mapInArrow(identity)` of three short columns, then `sample` and an aggregation, on one worker with four cores. Release 0.4.1 and this build ran alternately three times, on a host whose load average rose to 200. Seconds, median and range:

| Case | 0.4.1, first action | Stored, first action | 0.4.1, second action | Stored, second action |
| --- | --- | --- | --- | --- |
| 1,000 rows | 0.56 (0.32 to 0.68) | 0.86 (0.41 to 0.90) | 0.57 (0.30 to 0.58) | 0.17 (0.10 to 0.21) |
| 3 million rows, which store 39 MB | 3.8 (3.1 to 4.1) | 5.7 (5.0 to 6.3) | 3.7 (1.8 to 4.7) | 0.43 (0.36 to 0.70) |
| The same with `rand()` below the map | 4.7 (2.0 to 5.0) | 7.5 (3.7 to 7.9) | 5.0 (1.6 to 5.2) | 0.61 (0.29 to 0.75) |
| 3 million rows in `randomSplit` | 6.1 (2.6 to 7.1) | 7.1 (4.2 to 7.2) | 0.47 (0.20 to 0.53) | 0.34 (0.33 to 0.36) |
| 1,000 rows without a draw | 0.26 (0.11 to 0.28) | 0.23 (0.08 to 0.23) | 0.25 (0.14 to 0.33) | 0.24 (0.08 to 0.24) |

`randomSplit` stores its input as well, so it keeps such rows twice.
