# A backup had its parts from different instants

Scripts: `operator-20`, `21`, `22`, `23`, `28`, `33`, `41`, `43`, `44`, `45` and `46`, and row R8. Found by a model tester.

- **Symptom.** `backup` and `restore` exited with 0. A table lacked its files, moved rows were in neither table, an export had only `_SUCCESS`, a view was newer than its table, a job or key reported a commit that its table lacked, or a relocated copy had half of a transaction.
- **Cause.** Only the `*.metadata.json` files of the warehouse were cut at one time, and a future modification time disabled that. Views, exports, transactions and included directories were copied later. A listed file that had vanished was omitted, and nothing checked the result.
- **Fix.** [One cut](../../backup.md) of all objects, and a check of every table's files in the copies. A link to an empty directory fails the backup. A relocated restore omits an unfinished transaction, and a restored directory has the included ones inside it.
- **Cost.** See the design. A backup without `--include` for a table's data now fails.
- **Tests.** `BackupCutTest`, and `RandomBackupTest` on a directory, MinIO and a REST catalog.
