# Write skew through a replaced view

Listed as a limit by the model that wrote [the previous fix](write-skew-through-other-changes.md). **Fixed for the jobs of one leader, and open between leaders.**

- **Symptom.** `INSERT OVERWRITE a TABLE v` and an overlapping `CREATE TABLE d AS TABLE a; CREATE OR REPLACE VIEW v AS TABLE d` both committed.
- **Cause.** A plan had only the scans of a view's tables, and views change after the job's transactions.
- **Fix.** A plan lists the versions of the views that it has read. In `WriteSkewGuard` a job's last transaction stands for its replacements and drops of views, so a refused job has not applied that transaction. A job without one is checked before its first change of the catalog. A replacement with the same text and column names is no change, and a conflict still needs a cycle.
- **Cost.** No request. One optional field in the unreleased version 5 of the log's records. A replacement that fails after its job's commit still counts for the readers that overlap that job.
- **Limits.** A view that is dropped by one job and created by another has a new UUID, so only the drop counts.
- **Tests.** `WriteSkewTest.replacedViewIsAChangeOfItsReader` and `changeOfAViewWithoutACycleIsNoConflict`, in both orders. `StandaloneWriteSkewTest.replacedViewIsAChangeOfItsReader` is expected to fail.

These options for different leaders were designed against the code, and not built:

| Option | Why not |
| --- | --- |
| Fail a reader whose view has changed | A nightly job would fail beside any publication, without a cycle |
| A commit to a table of the old query, as for a rename | The job may only read that table, and a view may have none |
| The writer's read tables in the view's version, which the reader loads again | Both pass if the reader commits between the writer's check and its replacement. Without the scans' filters it also refuses serializable pairs |
| An announcement beside the view, which leads to a transaction record | This would work. But a record has neither reads nor writes of views, and a job that changes only views has no record, so it changes the transaction protocol |
