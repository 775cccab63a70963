# Names in DataFrames resolved differently

Scripts: `connect-4`, `reports-4`, `reports-18`, `connect-5`, `connect-12`, `user-8`, `spark-6`. Found by a model tester.

- **Symptom.** `df["*"]` reordered and added columns after a join, a lambda parameter hid the column `x_1`, `arrays_zip` ignored aliases, `to` converted maps by position, and `load` read a temporary view. A rollup took two copies of a column for one, and a checkpoint showed the hidden key of a join.
- **Cause.** A column knew the steps that it had passed, but not its index in them, nor the path. The other cases were missing branches.
- **Fix.** `PlanIds` has the index, the joins entered from the right, and set operations. A star takes the one path with all columns, and a column below a union comes last. A parameter is renamed if its body has that name elsewhere. Two options that select a version are refused.
- **Cost.** A star whose DataFrame has lost a column is refused, as in Spark.
- **Test.** `NameTest` in `test_identity.py`, and `bin/pyspark-differential programs --self-joins`.
