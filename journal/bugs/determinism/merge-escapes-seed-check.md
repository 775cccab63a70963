# A MERGE escaped the check of repeated seeds

Script: `scripts-4-merge-into-copy-draws-differently`. Found by a model that tested scripts.

- **Symptom.** A `MERGE` archived other rows than the `DELETE` with the same seed removed.
- **Cause.** Inserted rows draw by the source's keys, but the check saw only the target's where both derive from one table.
- **Fix.** The check sees both, and refuses the script.
- **Test.** `SeededSplitTest.refusesAMergeWhoseInsertedRowsHaveOtherKeysThanTheDeletedOnes`.
