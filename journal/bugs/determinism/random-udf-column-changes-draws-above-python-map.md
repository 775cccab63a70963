# A random column of a Python UDF changed the draws above a Python map

[Storing the rows](../../stored-draw-inputs.md) has replaced this fix, and closed its open case.

- **Found by** a model tester, who rechecked [the rank as a key](varying-column-changes-draws-above-python-map.md). It is a regression from 0.4.0.
- **Symptom.** The map's first column was a UUID from a UDF with `asNondeterministic`. The two parts of a split by `rand(42)` had 162 of 200 rows between them.
- **Cause.** `PythonRowOrder` counted no Python function as random, and did not follow the arguments of a scalar one.
- **Fix.** The results of a function with `asNondeterministic`, and of a scalar function of an unseeded call, sort last.
- **Test.** `test_draws_after_a_map_ignore_random_results_of_scalar_functions` in `test_order.py`.
- **Cost.** A cache below the map hides these calls, as it hides an unseeded one. Adding it between two actions changes the draws if such a column precedes those that identify a row.
- **Open.** A leading UUID from a plain UDF or from the map itself, and a leading `md5(concat(id, now()))`, still change the draws: 155, 164 and 162 of 200 rows, and 200 on 0.4.0. `DataFrameTest.drawsRepeatAboveAMapWhoseFirstColumnIsRandom` is expected to fail.
- **Tried.** Searching a column's sources for the clock's functions finds none, because the analyzer has folded them to constants.
- **Rejected, untried.** If all UDF results sorted later, a cache below the map would change the draws of deterministic programs. The key of 0.4.0 [changes with filters and partition counts](../sql/filter-renumbers-rows.md), without any random column.
