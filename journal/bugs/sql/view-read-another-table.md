# A stored view read a job's `--table`, or the warehouse for another catalog

Scripts: `lake-19`, `specs-16`. Found by a model tester.

- **Cause:** a job's definition hid each unqualified name, and any default catalog was taken for the warehouse.
- **Fix:** in a stored view, an existing table of its namespace precedes a definition. A job that names its catalog refuses the names of a view with another default catalog.
- **Rejected:** ignoring all definitions, which breaks a view over an input that each job defines.
- **Cost:** None.
- **Open:** Without `spark.sql.defaultCatalog` the job cannot tell the author's name for this catalog from another one. The view does not record that name, and refusing every default catalog would refuse each view of Spark. `RestCatalogViewTest.viewOverAnotherCatalogIsRefusedWithoutACatalogName` is its expected failure. In a directory's root, `--table t` is the table's full name, and replaces it.
- **Tests:** `CatalogViewTest.definitionOfAJobDoesNotReplaceTheTableOfAView`, `RestCatalogViewTest.viewOverAnotherCatalogIsRefused`.
