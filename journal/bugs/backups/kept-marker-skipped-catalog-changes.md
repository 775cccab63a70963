# A restored job succeeded without its changes of the catalog

- **Found by** a model tester.
- **Symptom.** `INSERT ...; DROP VIEW ...` was pending during a backup, and then succeeded. The state and a REST catalog were restored, and the tables' directories were kept. The job succeeded again with its rows, but the view still existed. So it went with a replaced view, a rename and a new namespace, and with a directory as the warehouse and a table outside the backup.
- **Cause.** The kept transaction had `catalog.json`, which tells the job of a restored state that its catalog update is complete.
- **Fix.** A restore of the warehouse at its original location deletes that marker for each job that is pending in the backup and changes this warehouse, unless the backup has the marker.
- **Cost.** One more replay of the backup's log, and one HEAD for each such job.
- **Limit.** If the restore cannot delete a marker, it warns and continues.
- **Test.** `RestoredProgressTest.jobRepeatsItsCatalogUpdateIfItsTransactionIsKept`.
