# An overwrite after a `DELETE` removed a concurrent append

Scripts: `lake-3`. Found by a model tester.

- **Cause:** later statements read the table through a scan with file keys, and the validation ignored added files for each such scan.
- **Fix:** only the scan in which a row-level statement finds its changes has the option `change_target`, and only it ignores added files.
- **Rejected:** testing the commit's mode. It misses an `INSERT ... SELECT` after the `DELETE`, and an overwrite after a `COMMIT`.
- **Cost:** None.
- **Tests:** `StatementOrderTest.snapshotIsolationDoesNotApplyToALaterQuery`.
