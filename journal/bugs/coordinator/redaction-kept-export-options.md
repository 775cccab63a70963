# Redaction kept the options of a CSV export

**Found by** a model tester.

**How it showed.** After a redacted job with `OPTIONS (nullValue 'secret')`, the staging table's metadata, the transaction record and the job log had that value. The manual had first excluded it from the promise, which was no fix.

**Cause.** The options are a property of the staging table, because tasks read them from their target. The transaction and the archived job copied that target.

**Fix.** After the tasks, only the header of an export without rows needs any of them. The transaction's record, from which the table gets its property, now has only the options of such a header, and an archived job has none. The format is unchanged.
Rewriting the table's versions at the redaction was not built, because they are immutable.

**Cost.** None was measured. The separator of an empty export's header stays in the staging table, as it does in the exported file.

**Test.** `RedactionTest.exportLeavesNoOption`.
