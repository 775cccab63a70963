# Drops and renames of tables needed working views

Found by a model tester, in changes after release 0.4.0.

| Symptom | Cause | Fix |
| --- | --- | --- |
| On Iceberg's JDBC catalog with schema V0, `RENAME TO`, `DROP NAMESPACE` and `SHOW TABLE EXTENDED` failed with `TABLE_UNSUPPORTED` | It advertises the endpoints of views and answers 406. Only 404 counted as absent for an advertised endpoint | The catalog's own 406 or 501 for views means that it has none |
| If the catalog always answered the creation of a view with 401 or 500, `DROP TABLE` ended with `OUTCOME_UNKNOWN`, and a swap stopped with its name free | The placeholder's request was repeated until the timeout | After three such replies with the catalog's error body, the change continues without a placeholder |

- **Cost.** Such a change has no fence against second copies, as in a catalog without views.
- **Not changed.** A reply without an error body may be a gateway's passing fault. So a gateway that always refuses an advertised endpoint with a plain 404 or 405 still fails the job, and so does a lasting 401 for the listing or the creation of tables. Release 0.4.0 did not send these requests or took them for absence. `RefusedEndpointTest` reproduces this known issue.
- **Tests.** `ReusedNameTest.tablesNeedNoWorkingViews` and `singleFailureOfTheCatalogDoesNotOmitThePlaceholder`.
