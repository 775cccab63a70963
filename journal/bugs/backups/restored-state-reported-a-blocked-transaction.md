# A restored state reported a complete transaction as blocked

- **Found by** a model tester.
- **Symptom.** A job with `DROP TABLE` or a REST rename succeeded after a backup. After a restore of the state it ended with `TRANSACTION_BLOCKED`.
- **Cause.** The resumed job checks each table against the stored outcome, in case the table was restored, and a missing table was an error.
- **Fix.** The outcome holds for a table that was removed since: a directory has a recorded drop and lacks the commit's record, or a REST table existed before, was dropped by the transaction, or is found under another name.
- **Wrong guess.** The first version looped after a swap: the name had another table with the same transaction's marker, whose commit was taken for its own. The outcome's UUID now decides.
- **Limit.** A REST table that the transaction created, and a later one dropped, looks like the restore of an older catalog, and still blocks the job (a known issue).
- **Tests.** `RestoredProgressTest`, `RestoredCatalogTest`. `RestCommitTest` had expected the error for a renamed table, and now expects its commit, and the error for a created table that is gone.
