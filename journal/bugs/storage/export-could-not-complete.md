# Exports that could not complete

Scripts: `known-R35`, `reports-15`, `review-7`, `review-14`. Found by a model tester.

- **Symptom.** A partition value of 300 bytes blocked all later appends. An export to one partition blocked its parent. A long publication ended with `OUTCOME_UNKNOWN`. An export to a sharded bucket killed each leader.
- **Cause.** Paths were first used after the decision. The partition's staging table counted as a user's subdirectory. A publication reported no progress. Eight whole files were copied through the heap at once.
- **Fix.** The commit checks the lengths of the paths; for a long name on S3 it starts and aborts an upload, because only some stores limit names. A partition's staging table is replaced with it. Each file, catalog change and manifest of an expiry is progress, unless an earlier attempt had come as far. Copies between servers use parts of 8 MiB, at most eight per process.
- **The same mistake.** A local file with the name of a partition directory failed an append after its job's tables were published. It is now refused directly before the decision, for one look-up per directory and level. `ExportTest.failedPublicationIsNotReportedAsPublished` had used that obstacle, and now has one in the staging table.
- **Cost.** A partitioned export reads its manifests once more.
- **Test.** `ExportTest`, `ExportPublisherTest`, `CatalogProgressTest`, `S3StoreTest.copyBetweenServersIsTransferredInParts`.
