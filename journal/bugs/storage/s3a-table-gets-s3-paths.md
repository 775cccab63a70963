# A table at `s3a://` got `s3://` paths

Script: `commits-11-s3a-table-gets-s3-paths`. Found by a model that tested commits.

- **Symptom.** After one insert, Spark failed with `No FileSystem for scheme "s3"`.
- **Cause.** Lineal normalizes the scheme, and committed the normalized URIs.
- **Fix.** Data files, manifests and manifest lists are committed with the scheme of the table's location. A table that Lineal creates still has `s3://`.
- **Cost.** None.
- **Test.** `TableLocationTest.newFilesHaveTheSchemeOfTheTablesLocation`.
