# A cycle of three jobs committed after an expiry

Listed as a limit by the model that wrote [the previous fix](write-skew-through-other-changes.md).

- **Symptom.** Three standalone runs copied `b` to `a`, `c` to `b` and `a` to `c`, and all committed. It needs an expiry of the third run's snapshot, and a later run of the second job.
- **Cause.** The first pass of `WriterGraph` reads one record per set of read tables. That of the later run had scanned a snapshot that still existed, so the archive of `c` was not listed, and the tables seemed to form no cycle.
- **Fix.** For a table that only other jobs have read, the first pass always lists the archived writes. The second pass still decides by each job's own scans.
- **Rejected,** by reasoning. Sampling the earliest commit: a longer run can have scanned earlier and committed later. Ignoring writes archived before this job's submit: a chain of overlapping jobs reaches further back.
- **Cost,** counted from the code. Nothing unless a reader of tables has changed the job's input. Then one listing per upstream table, of one object for each commit of a job that has read another table.
- **Test.** `StandaloneWriteSkewTest.expiredWriterOfAnUpstreamTableConflictsOnlyInACycle`, whose two cycles committed before the fix.
