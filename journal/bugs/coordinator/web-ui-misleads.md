# Errors, estimates and outputs misled an operator

A model tester found these in the web UI (U3 to U5).

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| An overflow or an invalid argument named no remedy | Each function had to add its own | `RowErrors` adds one by the code, unless the reason has one or is the user's text | `EvaluationTest.errorNamesTheValues` |
| A job of 40 s showed "42%, 3.5 s left", and again after a failover | The planner's rate counted as one whole batch, so the rows read never outweighed it. A new leader ignored the logged batches | An overdue batch counts by its rows alone. A new leader uses the time of the accepted batches, and the CPU time of the adopted ones | `JobProgressTest.rowsOfAnOverdueBatchOutweighThePlannersEstimate` |
| `DROP TABLE` showed "Published t, 0 rows" | An output had no kind | The status has `outputs[].change` | `WebUiTest.jobPageNamesAnAlterationAndADrop` |

One run of the tester's query on 3 cores took 38 s, with the leader killed at 10 s. The estimate was 3 s at 2 s, 158 s at 4 s, 48 s at 8 s, 29 s at 12 s, and 18 s at 26 s. So it is still wrong in the first seconds.
