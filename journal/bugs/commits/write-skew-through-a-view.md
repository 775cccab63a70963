# Write skew through a replaced view

Listed as a limit by the model that wrote [the previous fix](write-skew-through-other-changes.md).

- **Symptom.** `INSERT OVERWRITE a TABLE v` and an overlapping `CREATE TABLE d AS TABLE a; CREATE OR REPLACE VIEW v AS TABLE d` both committed.
- **Cause.** A plan had only the scans of a view's tables, and views change after the job's transactions.
- **Fix for one leader.** A plan lists the versions of the views that it has read. In `WriteSkewGuard` a job's last transaction stands for its replacements and drops of views, so a refused job has not applied that transaction. A job without one is checked before its first change of the catalog. A replacement with the same text and column names is no change, and a conflict still needs a cycle.
- **Cost.** No request. One optional field in the unreleased version 5 of the log's records. A replacement that fails after its job's commit still counts for the readers that overlap that job.
- **Limits.** A view that is dropped by one job and created by another has a new UUID, so only the drop counts.
- **Tests.** `WriteSkewTest.replacedViewIsAChangeOfItsReader` and `changeOfAViewWithoutACycleIsNoConflict`, in both orders.

## Between leaders

- **Fix.** A transaction's record has the job's reads and writes of views, and the reader of a view announces itself in its targets. A writer that has read anything runs a `ViewTransaction`: a record without tables, an announcement beside each view, the usual check, a decision, the changes, and an outcome. `WriterGraph` follows those announcements, whose names have the replaced version. The job's last commit group gets the same check without announcing, so a refusal usually precedes it.
- **A dead writer** is ended like any transaction. If it had decided, it may have changed the view, so the job that ends it fails. A writer that finds its transaction ended starts another.
- **Format.** The record has version 2, which also covers its list of running jobs. That field had kept version 1, although 0.4.0 refuses unknown fields.
- **Cost,** counted from the code and not timed. A commit to an existing table lists one directory per view that the job has read. The writer sends three PUTs, one more per view, and about eight reads besides those of the check. Its objects stay.
- **Limits.** A view whose location the writer cannot write gets no announcement, so only the writer finds the cycle; this has an expected failure. A writer that pauses for over 60 s between its decision and its change is missed by readers that are submitted after another job has ended its transaction. The record of a job without tables has no filters, because a redaction would not find it. A killed writer whose log is lost leaves its objects.
- **Test.** `ViewWriteSkewTest`.

These options were designed against the code, and not built:

| Option | Why not |
| --- | --- |
| Fail a reader whose view has changed | A nightly job would fail beside any publication, without a cycle |
| A commit to a table of the old query, as for a rename | The job may only read that table, and a view may have none |
| The writer's read tables in the view's version, which the reader loads again | Both pass if the reader commits between the writer's check and its replacement. Without the scans' filters it also refuses serializable pairs |
| Announcing the job's last transaction beside the view | Its outcome precedes the change, so it cannot tell a pending replacement from a failed one. A job that changes only views has none |
| A directory beside the view's files | Iceberg's `hadoop` catalog would list one as a namespace for each view |
