# `t` and `t.branch_main` were two targets

Scripts: `lake-2`, `lake-23`. Found by a model tester.

- **Cause:** the planner combines writes by name. The second write of a transaction was discarded, and `ALTER TABLE` missed a pending write.
- **Fix:** the step that applies `spark.wap.branch` returns one name per branch, and that of `main` has no suffix. `RandomScriptTest` then found two more mistakes of names: `t.branch_b` still denoted a table that the script had renamed, and `INSERT INTO t.branch_b` of a missing `t` created a namespace `t`. Both are now `TABLE_NOT_FOUND`. A statement that wrote `T.branch_b` and read `t.branch_b` was refused, and now runs.
- **Rejected:** removing the suffix when the name is resolved. Under `spark.wap.branch`, `t.branch_main` would then denote the audit branch.
- **Cost:** None.
- **Tests:** `StatementOrderTest.identifiesATargetByItsTableAndBranch`, `RestStatementOrderTest.formerNameHasNoBranch`, `BranchTest.refusesWhatItCannotDo`.
