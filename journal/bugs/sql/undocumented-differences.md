# The docs omitted a refusal and a difference from Spark

A lead of a model that tested the product, reproduced by another; there is no script.

- **Compressed metadata.** A table directory whose latest version is `v2.gz.metadata.json` is read, and a write fails at submit with `TABLE_UNSUPPORTED`. The refusal stays, because writers that name a version differently do not exclude each other. `docs/reference/tables.md` now lists it.
- **`GROUPING SETS (())` over no rows.** Refuted as a bug: one row is the standard's result, and `query_results.txt` tests it. `docs/reference/sql.md` now states that Spark 4.1 gives none, as the tester reported.
