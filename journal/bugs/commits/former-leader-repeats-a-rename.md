# A former leader repeated a rename

Found by a model that read `TransitName` ([independent check](../../independent-check.md)). No release has the bug.

- **Symptom.** A leader paused before `ALTER TABLE t RENAME TO u`. Its successor finished the job, and a later job renamed `u` to `t`. The resumed leader moved the table again.
- **Cause.** The rename checked only the table's UUID. The successor left no placeholder, because the request was not yet recorded.
- **Fix.** A leader confirms in the log that it has no successor, after it has recorded the request and before it sends it. Any later successor sees the record.
- **Other changes.** Those of [views and namespaces](delayed-request-restores-a-view.md) got the same record later.
- **Test.** `PausedRenameTest`. Five tries with SIGSTOP on real processes did not show the bug, so the test resumes the rename before the leader's other threads.
