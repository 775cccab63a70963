# A `DELETE` on each of two branches removed the wrong files

Scripts: `lake-1`. Found by a model tester.

- **Cause:** each branch's scan numbered its files from 0, and the commit resolves removed keys against all scans of the table.
- **Fix:** all branches of a table share one map from file to key in a job.
- **Rejected:** filtering the scans by snapshot at the commit. A planned operation can move the branch, so the commit does not know which snapshot the statement read.
- **Cost:** The limit of 2^23 files counts all branches of a table together.
- **Tests:** `StatementOrderTest.identifiesATargetByItsTableAndBranch`, `RandomScriptTest`.
