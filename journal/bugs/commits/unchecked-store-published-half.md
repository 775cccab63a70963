# A store that ignores put-if-absent published half of a transaction

Scripts: `reports-28`. Found by a model tester.

- **Cause:** A transaction's decision relies on put-if-absent, but only a write of rows to a directory tested the store. With a REST catalog, a late `ABORT` replaced `COMMIT` after the first table's commit.
- **Fix:** Each transaction sends its new record twice, and fails with `STORE_UNSUPPORTED` if the store accepts the second. That precedes every marker. In a remote directory, an expiry and a change of a view or namespace also test the store first.
- **Rejected:** a permanent probe in each table, which cleanup and other engines would have to know.
- **Cost:** One request per transaction. For a single table it overlaps the table's load.
- **Open:** In a sharded bucket this tests the record's server, which can differ from the decision's.
- **Tests:** `TransactionContract.storeThatIgnoresPutIfAbsentIsRefusedBeforeAnyChange`, `CommitFaultTest.expiryAndNamespaceChangeAreRefusedIfTheStoreIgnoresPutIfAbsent`.
