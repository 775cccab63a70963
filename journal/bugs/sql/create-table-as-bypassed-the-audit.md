# `CREATE TABLE AS` under `spark.wap.branch` published to `main`

Scripts: `reports-11`. Found by a model tester.

- **Cause:** the check tested the property of the table before the statement.
- **Fix:** a statement that defines a table from a query is refused if a WAP setting applies to the table after it.
- **Rejected:** writing the branch, as Spark does. The planner has no branches of a table that the job creates, so the script's audit could not read it.
- **Cost:** None.
- **Tests:** `StatementOrderTest.createTableAsDoesNotBypassTheAudit`.
