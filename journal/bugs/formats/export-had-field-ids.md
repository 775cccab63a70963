# An imported Parquet export had swapped columns

Scripts: `lake-15`. Found by a model tester.

- **Cause:** the files had the staging table's field ids, which Iceberg prefers to a name mapping.
- **Fix:** exported files have no ids. An export also refuses a directory that has imported files of a table of its job, or views.
- **Cost:** None.
- **Open:** The files of earlier releases keep their ids. Export them again before `add_files`.
- **Tests:** `ColumnIdentityTest.importedExportIsMatchedByName` and `exportDoesNotReplaceTheImportedFilesOfItsInput`, `ExportTest.refusesANamespaceThatHasOnlyViews`.
