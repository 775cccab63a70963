# A restored REST view counted as a new view

- **Found by** a model tester.
- **Symptom.** After a complete restore, a view of Spark or of 0.4.0 swapped the columns of a table that had been reordered. A pending `DROP VIEW` or `CREATE OR REPLACE VIEW` reported a conflict, or succeeded without its change.
- **Cause.** The catalog gives a created view a new UUID, version id and time. A view that another engine had replaced also became version 1, whose properties count as Lineal's own.
- **Fix.** The restore creates the view at its former location, and stores the three values in `lineal.restored-version` (`ViewOrigin`). Plans compare that UUID, and version ids that continue the former ones. The time holds for the first version only.
- **Rejected.** The endpoint `register-view` would keep them all, but older catalogs lack it, and it needs a metadata file that the drop of the view may have deleted.
- **Test.** `RestoredCatalogTest`.
