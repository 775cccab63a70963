# A query read an old view over its table's new rows

Found by a model tester, with one catalog request delayed by 0.4 s.

- **Symptom.** A query loaded the view `live`, which read `blue`. Before its load of `blue`, one job pointed `live` to `green`, and another overwrote `blue`. The query returned rows that the view never had. 3 of 3 tries.
- **Cause.** After planning, only tables were loaded again.
- **Fix.** `PinnedViews` loads the views again after the tables, and the job is planned again if one has changed. If the tables were loaded before the planning, the views must also equal those of the planning before. The comparison includes the view's history, because Iceberg reuses the id of an equal version.
- **Bound.** From the fifth planning on only the query is compared, so that backfills that keep replacing a view with the same text do not starve its readers. The fiftieth fails with `INPUT_CHANGED`.
- **Not covered.** The later jobs of one DataFrame action, which were [fixed separately](action-mixed-two-view-definitions.md).
- **Cost.** One more load for each stored view that a job reads. Not timed.
- **Test.** `RestCatalogConflictTest.queryReadsAViewAndItsTableAtOneInstant`. Its first form delayed a request of the preceding job's cleanup instead of the query's.
