# A transaction in a nested namespace was not atomic

Script: `specs-13`. Found by a model tester.

- **Symptom.** The transaction endpoint answered 404, and the tables were committed one after the other.
- **Cause.** The levels were recovered from the table's URL with the default separator, although the catalog had advertised another.
- **Fix.** The request has the levels that the catalog reports for the namespace.
- **Cost.** One GET per namespace for a transaction with several existing REST tables.
- **Test.** `CatalogReplyTest.transactionInANestedNamespaceIsOneRequest`.
