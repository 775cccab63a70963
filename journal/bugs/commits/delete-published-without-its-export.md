# A `DELETE` was published, and its export never was

**Found by** a model tester, with a script that exports 60 of 100 rows and deletes them.

**How it showed.** The catalog answered 403 until the job had failed with `TRANSACTION_BLOCKED`. A later query completed the transaction: the table had 40 rows, and the
directory none. The same followed a cancellation while the export's disk was full for 3 s, which [had a second cause](cancellation-abandoned-catalog-update.md).

**Cause.** A transaction commits only an export's staging table. The directory was replaced by the running job alone, so nothing did it after the job's end or the loss of its log.

**Fix.** A committed export is published by whoever finds it unpublished (`DecidedExports`): a process that finishes, forces or abandons the transaction, the cleanup of a
failed job, and a rerun with the key of a lost log. Each publishes only while the job's snapshot is the staging table's current one. Publishers already tolerated each other.
A standalone run keeps its log while an export is outstanding, so that the next run tries again.

| Option | Result |
| --- | --- |
| Only cleanup publishes | Not built: a lost log and a standalone run have no later pass |
| Cleanup also finishes the blocked transaction | Not built: a rerun without a key would no longer get `TRANSACTION_RECOVERED`, and would replace the export by an empty one |
| A job fails if it cannot publish the export of the transaction that it has finished | Not built: it may not be able to reach the directory. It logs a warning |

**Cost.** A successful job makes no further request. A job that finishes another's transaction reads its record again, and waits for the export's publication.
A directory can now change after its job has failed, as a table of a blocked transaction can. Times were not measured.

A job without a key that loses its log after the transaction's outcome needed [another fix](export-of-a-lost-log-stayed-staged.md).

**Tests.** `DecidedExportTest`. `ExportTest.failedPublicationIsNotReportedAsPublished` asserted that the export stays unpublished after its obstacle is removed; it now checks the directory while the obstacle exists.
