# A key misjudged what its tables had lost

Found by a model tester, in [the check of a repeated key](key-reports-undone-commit.md).

| Symptom | Cause | Fix |
| --- | --- | --- |
| After `restore --only warehouse`, a key reported an alteration, a tag, a fast-forward or a drop that was undone | Only snapshots were looked for | Such an output is lost if its transaction is |
| The same for a created table or a view, if the transaction was outside the warehouse | A missing table counted as dropped, and views were checked only without a transaction | A directory without the marker of a drop has lost its table. Views are always checked. A table that is older than a transaction with several tables has lost that |
| With the warehouse unmounted, or an export's staging table deleted, a key reported a lost commit. A new key then appended twice | A missing object counted as restored | The check uses the job's volumes, so a missing mount is an outage. A published export needs no staging table |
| After a full restore, the key of a later job with an export outside the backup gave `TRANSACTION_BLOCKED` | The staging table kept the key's marker | That marker binds no key if the job's other commits are gone, and the export replaces its files |

A table cannot show every lost alteration, for example after a later commit. So the restore also marks each later job that has changed a restored directory (`UndoneJobs`), as it did for namespaces.
The restore of a newer backup deletes those marks. Otherwise it would refuse the key of rows that have returned.

- **Wrong guess.** The first tests began a script with an export to put its transaction outside the warehouse. An export is staged last, so they now begin with an external table.
- **Cost.** A restore of the warehouse reads the later transactions that are outside it. A repeated key reads the identity file of each volume. The key of an alteration is refused after someone has deleted its transaction, and so is that of a directory table which another engine has deleted. Not timed.
- **Remaining.** Without the state in the backup, an alteration whose transaction is outside the restored directory is missed once its table has a later commit. An appending export, or a table outside the backup, still blocks the key of a transaction whose record is gone, because a rerun would duplicate its rows.
- **Tests.** `RestoredTablesTest`, with an expected failure for the missed alteration.
