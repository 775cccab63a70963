# A resumed job deleted rows whose archive a restore had undone

Script: `operator-5-resumed-job-deletes-rows-after-warehouse-restore`, found by a model that tested the operator's tools. Release `ac5a70b3` has the bug too.

- **Symptom.** The warehouse was restored between a job's archive and its `DELETE`. The job resumed and succeeded, and the rows were in neither table.
- **Cause.** The log was trusted for the job's earlier commits.
- **Fix.** Before a new leader prepares a commit, it loads the tables of the earlier ones. The job fails after 20 s if one is missing, is another table, or has not reached the commit's sequence number or has given it to another snapshot.
- **Cost.** One load per earlier commit and takeover. A resumed job also fails if a user has dropped or renamed a table that it had published.
- **Not covered.** An intent that was already logged is sent if the backup has all its files.
- **Second fix** (`known-R7`, by a model tester). A sequence number whose new snapshot had expired too looked like the job's. The table must now prove the commit, by its snapshot, its marker or `lineal.last-transaction`. A resumed job therefore also fails if its snapshot has expired and another job with several commits has written the table since. `OverlappingTransactionsTest.resumedJobTellsAnUndoneCommitFromAnExpiredOne` shows both cases.
- **Test.** `StoreTasksTest.resumedJobCommitsOnlyIfItsEarlierCommitWasNotUndone`.
