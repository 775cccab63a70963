# A subquery on the target of `DELETE` is refused after another write

Found by `SeededSplitTest` on new seeds; it has no script. The fix for stale reads within a script introduced it, so no release has it.

- **Symptom.** `CREATE TABLE backup AS TABLE t; DELETE FROM t WHERE id = (SELECT max(id) FROM t)` failed with "Table t is read after an earlier statement of this job writes it".
- **Cause.** Each write makes the planner check its tables with the catalog again. That check came after the `DELETE` had planned its own write.
- **Fix.** The target is checked before its write is planned.
- **Cost.** None. **Test.** `RowChangeTest.subqueryReadsTheTargetAfterAWriteOfAnotherTable`.
