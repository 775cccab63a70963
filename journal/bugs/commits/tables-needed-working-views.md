# Drops and renames of tables needed working views

Found by a model tester, in changes after release 0.4.0.

| Symptom | Cause | Fix |
| --- | --- | --- |
| On Iceberg's JDBC catalog with schema V0, `RENAME TO`, `DROP NAMESPACE` and `SHOW TABLE EXTENDED` failed with `TABLE_UNSUPPORTED` | It advertises the endpoints of views and answers 406. Only 404 counted as absent for an advertised endpoint | The catalog's own 406 or 501 for views means that it has none |
| If the catalog always answered the creation of a view with 401 or 500, `DROP TABLE` ended with `OUTCOME_UNKNOWN`, and a swap stopped with its name free | The placeholder's request was repeated until the timeout | After three such replies with the catalog's error body, the change continues without a placeholder |
| A gateway that always answered the view endpoints with a plain 404 or 405, or the listing or creation of tables with 401, failed drops and swaps that 0.4.0 ran | A reply without an error body counted as a transient fault | `OptionalRequests` takes three such replies for a refusal, if the namespace can be loaded in between. `RENAME TO` and `DROP NAMESPACE` then assume no views, since the catalog itself refuses them if one is in the way |

- **Cost.** Such a change has no fence against second copies, as in a catalog without views. Each refused request takes 200 ms more.
- **Not changed.** Statements on views still fail behind such a gateway. If they took its reply for absence, a fault of those routes would make `DROP VIEW IF EXISTS` succeed without effect. Release 0.4.0 did that behind a plain 404: it also omitted an existing view from `SHOW VIEWS` and `SHOW TABLE EXTENDED`, and failed to read or create one with `TABLE_NOT_FOUND`. Its results were right in a namespace without views, so `namespaceWithoutViewsNeedsNoViewEndpoints` is an expected failure.
- **Tests.** `ReusedNameTest.tablesNeedNoWorkingViews`, `PlaceholderTest.singleFailureDoesNotOmitThePlaceholder` and `RefusedEndpointTest`.
