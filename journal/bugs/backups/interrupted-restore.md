# An interrupted restore served an old version

Script: `operator-42`. Found by a model tester.

- **Symptom.** A restore was killed, and a query returned the first of a table's 250 versions. `verify` passed.
- **Cause.** Versions were written in the order of their names, and nothing showed that a restore had not ended.
- **Fix.** The current version of a table is written before its others. `_SUCCESS` and a view's first version, from which readers count, come last. A marker in the state directory keeps a coordinator from starting.
- **Rejected.** A marker in the warehouse, which every job would have to read. It was [added later](interrupted-warehouse-restore-was-used.md).
- **Test.** `BackupCutTest.interruptedRestoreShowsNoEarlierVersionAndStartsNoCluster`.
