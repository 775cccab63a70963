# A stored view read a job's `--table`, or the warehouse for another catalog

Scripts: `lake-19`, `specs-16`. Found by a model tester.

- **Cause:** a job's definition hid each unqualified name, and any default catalog was taken for the warehouse.
- **Fix:** in a stored view, an existing table of its namespace precedes a definition. A job refuses the names of a view with another default catalog.
- **Rejected:** ignoring all definitions, which breaks a view over an input that each job defines.
- **Cost:** None.
- **A wrong guess:** The first fix spared jobs without `spark.sql.defaultCatalog`, on the belief that each view of Spark names its own catalog. The bytecode of `CreateV2ViewExec` in Iceberg 1.12 shows the opposite: it stores the current catalog only if that is not the view's. So every job now refuses such names. A view whose author does record its own catalog needs the setting, as it needs a catalog of that name in Spark. `spark_catalog` always names the warehouse, as in a script. In a directory's root, `--table t` is the table's full name, and replaces it.
- **Tests:** `CatalogViewTest.definitionOfAJobDoesNotReplaceTheTableOfAView`, `RestCatalogViewTest.viewOverAnotherCatalogIsRefused` and `viewOverAnotherCatalogIsRefusedWithoutACatalogName`.
