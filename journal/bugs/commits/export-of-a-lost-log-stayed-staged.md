# The export of a job without a key stayed staged after the loss of its log

**Found by** a model tester, as the remainder of [an earlier fix](delete-published-without-its-export.md).

**How it showed.** A script exported a row and deleted it. Its run was killed after the transaction's outcome, and its log was deleted. Queries then missed the row in the table and in the directory.

**Cause.** A job that found the table's marker read the outcome, and went on if the transaction had ended.

**Fix.** If that outcome has an export, and the job has not recorded its publication, the planning job publishes it (`OrphanedExports`), unless the owner is alive or this cluster's history has the job.

| Option | Result |
| --- | --- |
| Read the record of each ended transaction | Not built: it adds requests to every query of such a table. The outcome already names the exports |
| Publish beside a live owner too | Not built: each query would wait for a refusing store that it does not use |
| Also for the records of 0.4.0 | Not built: a first query after the upgrade would publish an old export with only modification times as its guard |

**Cost.** One more request for a job that uses a table whose last transaction had an export. While an orphaned export cannot be published, each such job tries once. Times were not measured.

**Remains.** Nothing leads to the export once each of its tables has another commit that did not publish it, or if the job wrote no table; the next export to the directory replaces it.

**Tests.** `DecidedExportTest.queryPublishesTheExportOfAFinishedTransactionWithoutALog`, `clusterPublishesTheExportOfItsLostLog` and `queryLeavesTheExportOfAFailedJobToItsCluster`.
