# A script read old rows after its own write

Scripts: `tables-7-stale-read-after-write-in-script`, `connectors-6-tags-differing-in-case-read-one-snapshot`. Found by models that tested tables and connectors.

- **Symptom.** `t.branch_main`, a view with `VERSION AS OF 'main'` and a name through a symbolic link returned deleted rows. `t.tag_a` and `t.tag_A` read one snapshot.
- **Cause.** The planner cached tables and views by lower-case name, so the catalog's check ran only at first use. The catalog identified tables by the text of their paths.
- **Fix.** After each write the planner repeats every read's check, also those of a cached view. `PinnedTables` identifies a table by its real path and its UUID, so all names also share one pinned version. The cache keeps the case of a reference.
- **Rejected.** Analyzing such views again would repeat their random draws. The UUID alone would confuse a table with its backup.
- **Cost.** None.
- **Test.** `TableAliasTest.refusesAStaleReadAfterAWrite`, `TableVersionTest`.
