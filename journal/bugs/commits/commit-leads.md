# Leads about commits and expiry

Noted without a script by models that tested commits and tables, or read the code.

| Lead | Result | Test |
| --- | --- | --- |
| Cleanup deletes the `data_directory` of a table that was moved aside and created again | Confirmed and [fixed](../cleanup/cleanup-trusted-the-log.md) | `DirectoryCommitTest.cleanupKeepsTheDataDirectoryOfATableThatWasMovedAndCreatedAgain` |
| A delayed REST request for a snapshot without a parent applies after a rollback | Confirmed and [fixed](guessed-commit-outcome.md) | `RestCommitTest.delayedReplacementDoesNotApplyAfterARollback` |
| The parent of a directory that another writer created is not synced | Confirmed by reading and [fixed](../storage/unsynced-parent-directory.md) | `DurableDirectoriesTest` |
| Expiry of a table that was created through a link | Refused by its real path. The check now compares directories, not paths | `DirectoryCommitTest.tableThatWasCreatedThroughALink*` |
| Expiry of files that an earlier release wrote through a link | Deleted a backup's files once the link led there. It now deletes below the table's location | `DirectoryCommitTest.expiryDeletesNothingInTheBackup*` |
| Statistics files never expire | Confirmed. The expiry's intent now lists them | `DirectoryCommitTest.expiryDeletesTheStatisticsFiles*` |
| A hung catalog occupies all commit threads | Confirmed. Each catalog and bucket now has its own 16 | `HungCatalogTest` |
| HTTP 405, 413 or 422 leaves a job `COMMITTING` | Gone with [the rule for outcomes](guessed-commit-outcome.md) | `RestCommitTest.rejectionByAGatewayRequiresARevocation` |
| Expired manifests of the next version | Gone with the same rule | `DirectoryCommitTest.outcomeIsFoundAlthough*` |
| One dropped output table ends a job's cleanup | Gone, since each directory is a step | `DirectoryCommitTest.droppedOutputTable*` |
| A lost reply to an expiry leaves its files | The command fails, and the next one deletes them | `RestCommitTest.nextExpiryDeletes*` |
| Concurrent `table expire` fails | Gone with [the expiry's intent](../cleanup/expiry-chose-files-before-commit.md) | `TableMaintenanceTest.expirySucceedsBesideAnotherExpiry` |
| Two first runs that overwrite different partitions conflict | Not reproduced | `CommitContract.twoFirstJobsOverwriteDifferentPartitions` |
| A connection breaks inside the body of an S3 404 | Confirmed: the SDK ignored the failure, and the error without its code gave `INVALID_ARGUMENT`. The HTTP client now reads an error's body itself, so the request is retried | `S3ResponseTest.errorResponseThatEndsInItsBodyIsRetried` |
