# Row-level statements lost rows of a file with two manifest entries

Script: `reports-2-duplicate-file-rewrite`. Found by a model that tried the bug reports of other engines.

- **Symptom.** `DELETE` emptied the table, and a random `UPDATE` lost a quarter of its rows.
- **Cause.** Row addresses and Iceberg's removal both go by path.
- **Fix.** The statement is refused at planning if its scan has a path twice, and at the commit if the second entry was pruned. `verify` already reports such a table as damaged, and the error names the statement that repairs it.
- **Cost.** Deterministic statements on such a file, which were correct, are refused too.
- **Test.** `RowChangeTest.refusesAFileThatTwoManifestEntriesList`.
