# `expire_snapshots` applied the retention that a later statement set

Scripts: `lake-7`. Found by a model tester.

- **Cause:** a commit applies the group's last definition and properties before its operations. With `CREATE OR REPLACE` it applied none of the properties before them.
- **Fix:** the properties always precede the operations, and planning refuses a sequence that could observe the order: a change of the retention after an expiry, and a change of the columns after a tag of a procedure's snapshot. Reading the code also showed that a branch which was fast-forwarded to the script's new rows kept their old columns after `ALTER TABLE`; it now counts as written. Any other branch was read with the columns from before a write and the `ALTER TABLE` or `CREATE OR REPLACE` after it; it now gets the current ones.
- **Rejected:** storing the retention in the operation, which would hide another job's `gc.enabled=false` from the commit.
- **Cost:** Those sequences need a `COMMIT`.
- **Tests:** `StatementOrderTest.expiryUsesTheRetentionAtItsPosition` and `branchIsReadWithTheColumnsAtItsPosition`, `BranchTest.refusesWhatItCannotDo`.
