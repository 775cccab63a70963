# A write refreshed too many readers, and refreshTable none

A model tester found both.

- **Symptom.** In a session with a cached `createDataFrame` or an unread cache, an append made an uncached reader of that directory list again, so `after.exceptAll(before)` was empty. After `refreshTable(view)`, the cached DataFrame that defines the view was computed again from its old files.
- **Cause.** A cache had no sources until its first read, so an entry without sources counted as a reader of every path. `refreshTable` discarded rows, but no listings.
- **Fix.** The analysis reports the sources of a result. A cache gets them when it is created, and keeps them when its rows are discarded. A write refreshes only the paths that a cache reads, and `refreshTable` the paths of its view or table.
- **Other options.** Spark refreshes only the readers inside the cached or refreshed plan, and not another reader of the same path. That needs the readers' keys in the sources of views too, and was not built; the manual states the rule by path.
- **Cost.** `cacheTable` and `refreshTable` analyze their relation once more. No times were measured.
- **Tests.** In `test_identity.py`, `test_a_refresh_of_a_view_makes_its_readers_list_again` and `test_a_write_keeps_the_listings_of_a_path_that_no_cache_reads`. `test_an_unread_cache_follows_each_write` guards what the old rule was for.
