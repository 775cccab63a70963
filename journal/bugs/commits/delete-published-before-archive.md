# A DELETE was published before the INSERT that archived its rows

Script: `tables-9-delete-published-before-earlier-archive-insert`. Found by a model that tested tables.

- **Symptom.** After a failure between two commits, moved rows were in neither table.
- **Cause.** The statements on one table become one commit, at the position of the last.
- **Fix.** `TableDependencies` follows stored rows through views and staging tables, and publishes each table that may hold removed rows before their source. A cycle is refused. A script that writes each table once keeps its order.
- **Rejected.** The position of the first statement publishes the emptying of a staging table before the table that it fed. Ordering every write before every later removal publishes a closing `INSERT INTO log` before the data. One commit per statement breaks the documented atomicity.
- **Cost.** A script with such a cycle must be split into jobs. [The present rule](watermark-published-first.md#the-rule-that-replaced-these) generalizes this one.
- **Test.** `SerializableWriteTest.destinationOfMovedRowsIsPublishedBeforeTheirSource`.
