# A later filter renumbered rows

Found by a model tester, in three scripts that compare DataFrames with Spark.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `line_id >= 2` removed two records instead of two title lines | A filter on another column moved below `monotonically_increasing_id` | No filter or offset passes an operator that numbers rows |
| `rand(7) < 0.8` and `>= 0.8` overlapped after `mapInPandas` | The row's key was its position, which filters, batches and the partition count change | The key derives from the row's values; [it is now their rank](../determinism/varying-column-changes-draws-above-python-map.md) |
| `repartitionByRange` before `sortWithinPartitions` did nothing | It is a global sort, which a local sort did not count as observing | A local sort observes its input if it is observed itself |

The barrier alone made the second script pass, but positions still depend on how tasks form batches. A hash of the values alone needs no shuffle, but gives equal rows equal draws.

**Cost.** A seeded draw after a Python map shuffles the rows once to number them, and again if their order or tasks are observed.

**Tests.** `RowOrderTest.laterOperatorsDoNotRenumberRows`, and `test_order.py` of `DataFrameTest`.
