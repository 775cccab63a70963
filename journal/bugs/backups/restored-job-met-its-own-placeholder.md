# A restored job failed on the placeholder of its first run

- **Found by** a model tester.
- **Symptom.** A job with `DROP VIEW`, or a swap of views, was pending during a backup, and then succeeded. After a restore of the state and the REST catalog within 10 minutes, it failed with HTTP 409, "Table already exists", after its commit.
- **Cause.** The job repeats its changes with the same transit names. The namespace still had the properties `lineal.freed.*`, so the restore's creation of the view put a placeholder under such a name. The placeholder of a swap remains if the operator removes only the tables that Lineal lists.
- **Fix.** A restore of the catalog at its original URL deletes those properties and expiring placeholders for the jobs that are pending in the backup. It leaves them if the state is kept, because an ended job is not repeated.
- **Cost.** Four requests per namespace, if a pending job changes the catalog.
- **Tests.** `RestoredProgressTest.jobRepeatsItsCatalogUpdateIfItsTransactionIsKept` and `jobRepeatsASwapWhosePlaceholderIsKept`.
