# A refresh changes another reader of the same path (open)

A model tester confirmed it with Spark 4.1.2. Release 0.4.0 has the same result, because its readers list for each action.

- **Symptom.** After `refreshTable(view)`, the view `exceptAll` an earlier reader of its directory is empty. Spark returns the new rows. A write to a path that one of two readers caches also refreshes both.
- **Cause.** A refresh [selects listings by path](wrong-readers-listed-again.md), and Spark selects the readers in the refreshed plan.
- **Options.** Refreshing only for a cache would leave the uncached DataFrame that defines a view stale. The sources of views and caches need the readers' keys. Neither was built.
- **Test.** `refreshOfAViewKeepsTheFilesOfAnotherReader` in `DataFrameTest` is expected to fail.
