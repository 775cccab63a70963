# A renamed view lost its other dialects

Scripts: `specs-15`, `history-47`, and three leads. Found by a model tester.

- **Symptom.** `ALTER VIEW RENAME TO` deleted Trino's SQL. `SET TBLPROPERTIES` and a replacement failed with `INTERNAL`, and a view without Spark's dialect could not be dropped.
- **Cause.** `ViewDefinition` had one text. The old view was also dropped before its copy existed.
- **Fix.** The definition carries the other dialects. A replacement that would remove one is refused at submit, as Iceberg refuses it. The copy is created first, unless both of the view's names are those of tables in the same script.
- **Rejected.** The catalog's own rename would also keep the history, but a warehouse directory has none, and the manual promises only the current version.
- **Cost.** The log's view definitions have the optional field `other_dialects`.
- **Test.** `CatalogReplyTest`.
