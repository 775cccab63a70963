# An unread cache of release 0.4.0 missed the session's write

A model tester found it on a cluster that was upgraded during a session. No release had it.

- **Symptom.** A session called `cache()` on 0.4.0. After the upgrade it read the cache's reader, appended a row to the directory, and read the cache, which lacked that row.
- **Cause.** A write [refreshes only the paths that a cache reads](wrong-readers-listed-again.md), and 0.4.0 stored no sources before a cache's first read.
- **Fix.** In a record of format version 1, such a cache counts as a reader of every path until its first read.
- **Cost.** Until then, each write of that session makes the readers of the written path list again, as all readers did in 0.4.0.
- **Test.** `anUnreadCacheOfFormatVersion1MayReadEveryPath` in `StoredSessionTest`.
