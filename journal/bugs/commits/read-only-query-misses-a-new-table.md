# A read-only query did not find a table of a decided transaction

Found by a model that fixed [reads of half a transaction](half-of-a-transaction-is-read.md).

- **Symptom.** A transaction had published one of its new REST tables. A query of another one got `TABLE_NOT_FOUND` if its token could only read.
- **Cause.** The marker of a creation is at the table's location, which only a staged creation told.
- **Fix.** If that is refused, the query looks where catalogs put a new table: below the namespace's `location`, or else beside its first four tables. It finds the marker, and fails with `TRANSACTION_BLOCKED` until a writer has published the rest.
- **Wrong guess.** The namespace's `location` alone. Iceberg's in-memory catalog has none.
- **Rejected.** Loading every table to find the published one would make each misspelled name cost thousands of requests.
- **Other catalogs.** With random locations, or without credentials to list them, the answer is still `TABLE_NOT_FOUND`. A query of a published table of that transaction finishes it or fails, so no query has seen its rows; `SHOW TABLES` does list that table.
- **Cost.** Up to six GET requests and four listings for a missing table, only with such a token.
- **Test.** `TransactionRaceTest.readOnlyQueryDoesNotReportATableOfADecidedTransactionAsMissing`.
