# A shared Python call ran on rows that its readers reject

Found by a model tester.

- **Symptom.** A DataFrame's valid rows, with a Python function's column, were united with its invalid rows, without it. The function raised for an invalid row. Spark succeeds.
- **Cause.** `SharedPlanSplitter` put every call of a user function into the part that all copies share.
- **Fix.** It first groups the readers by the calls that remain after pruning to their columns. A call that only one group needs stays in that group's copy, so it still runs once per row.
  The shared part and the copies are then split again. Built-in volatile calls are always shared, so the attribution job is not affected.
- **Cost.** The repeatable input of such a call is evaluated once per group.
- **Remains.** A call below something that two groups need once, such as a `LIMIT` or another call, still runs for the rows of both. So does a Java function. Spark 4.1.2 also fails below a `LIMIT` or `rand()`, but succeeds below another Python call, so `CallCountTest` expects only that case to fail. A fix must move the first call above the shared one, and was not attempted.
- **Test.** `test_a_shared_function_runs_only_for_the_readers_of_its_column` in `test_python.py`. Also, 508 generated programs with three calls, joins, limits and 2 to 4 readers had the expected rows and repeated no call.
