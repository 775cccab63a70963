# A job read half of a transaction

Scripts: `history-21`, `history-22`, `lake-12`, `lake-13`, `lake-14`, `lake-16` and `review-2`, found by model testers; and row R57.

- **Symptom.** A query saw one table of a transaction without the other, and a `DELETE` of orphans removed a confirmed row. Beside a script that dropped its staging table, jobs failed with `TRANSACTION_BLOCKED`.
- **Cause.** The only evidence of a transaction between two loads was its marker, which the next commit removes. Sequence numbers missed a fast-forward, and the fifth plan ran unchecked. A stale `PREPARED` marker was taken for a restore, and the second publication missed the dropped table.
- **Fix.** [Loads in rounds](../../consistent-reads.md). A finished transaction is published again only if one of its tables is still prepared. For a missing REST table, a staged creation gives the location of its creation markers. A token that may only read needed [another way](read-only-query-misses-a-new-table.md).
- **A follow-up.** A second planning found the namespace that the first had created at submit, and refused its `CREATE NAMESPACE`. The plannings of one submit now share those creations.
- **Tests.** `ConsistentReadTest`, `LoadedVersionsTest`, `TransactionRaceTest.queryOfARestTableThatIsNotYetCreatedFinishesItsTransaction`, and `bin/fault-test --transfers`.
