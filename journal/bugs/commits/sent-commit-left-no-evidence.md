# Only the log and the table showed that a commit was sent

Scripts: `recheck-57-search-stops-at-expired-overwrite`, case 2 of `commits-K40-killed-expire-leaves-files`,
`core-6-loser-of-rest-table-creation-keeps-its-files`. Found by models that rechecked [the fixes for restored logs](../backups/restored-log-missed-commits.md),
tested the core, and read the code. The rows without a script were reproduced in JUnit only.

Before a commit is sent, its consistency record is copied to `_published`, beside the data files if those are outside the table.
A commit that is known not to have applied gets a `.withdrawn` file. Record version 2 has the table's UUID and the sequence number.

| Symptom | Fix | Test |
| --- | --- | --- |
| Cleanup of a restored log deleted the data of a table that the job had created and a user had moved or renamed, also if the name had a new table | Cleanup keeps the files of a copy until that very table decides. The job ends with `OUTCOME_UNKNOWN` | `restoredLogKeeps*`, `loggedIntentKeeps*` |
| A job that was cancelled in one of two live copies of a log deleted what the other committed | The same, and cleanup writes a lock before it looks for copies. A commit looks for the lock after its copy | `cleanupAndTheCommitOfALiveCopy*`, `cleanupKeepsACommitThatALiveCopy*` |
| A restored log repeated an overwrite or append whose snapshot and files had expired, or omitted it from its status | A resumed job reads the earlier metadata files. If they are gone and no manifest explains a sequence number, the outcome is unknown | `resumedJob*` |
| Files of failed attempts stayed if the table was dropped, moved or restored (C5), or if a catalog kept a rejected metadata file | If the job succeeded or had one leader, cleanup deletes what no record of a sent commit names | `cleanupDeletesFailedAttemptsOfAMovedTable`, `metadataFileOfARejectedCreation*` |
| Orphan file removal broke `verify` | It skips `_published`, and `verify` reads the copy | `tableVerifiesAfterOrphanRemoval` |

**Rejected.** A temporary marker, or moving the record: a delayed duplicate of its PUT would leave a file after a successful job.
Deleting the copy of a refused commit: a replaced leader could delete that of its successor's commit.

**Cost.** One more permanent file and about six more store requests per commit. The cleanup of a failed job with files loads its table twice.
A resumed job ends with `OUTCOME_UNKNOWN` if it cannot rule out its own commit: after an expired overwrite in a table without earlier metadata files,
or after a takeover during a REST creation that lost its race, unless [the metadata files decide it](commit-fix-regressions.md).

**Remaining.** Unused files stay if the record is gone with its table, or if a resumed job fails and its table is gone, because a restore in progress looks the same.
Cleanup goes on if it cannot write its lock, because it must free a full quota. Records of earlier releases have no copy. A restored log that holds the intent to create a REST table sends it again if the table was renamed and the name is free.
A job of a restored log creates its table again if that was moved with all its files.
