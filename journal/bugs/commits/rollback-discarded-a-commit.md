# A rollback discarded a concurrent commit

Row R10 of the known bugs. Found by a model tester.

- **Symptom.** A commit that was confirmed while a script with a rollback ran was discarded without a conflict.
- **Cause.** An operation depended on no reference unless the script read it.
- **Fix.** A rollback, `set_current_snapshot` and the replacement of a branch count as reads of the branch that they reset.
- **Cost.** Such a script fails with `COMMIT_CONFLICT` beside a write of that branch.
- **Test.** `BranchTest.dependentChangeConflictsAndMovesNothing`.
