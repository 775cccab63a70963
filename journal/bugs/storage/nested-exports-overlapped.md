# Exports to a directory and to its partition overlapped

**Found by** a model tester.

**How it showed.** A backfill of `DIR/day=1` ran while a dynamic overwrite of `DIR` revealed its files. Both succeeded, and the partition had the rows of both. In another case an overwrite of `DIR` deleted the partition's staging table with an unfinished transaction, which blocked that job's other table or lost its export.

**Cause.** Only the staging table ordered exports, and each destination has its own.

**Fix.** Before it checks its files, a commit announces the directories that it changes in its staging table (`NestedExports`). It then reads the announcements of its parents and partitions, and conflicts if one overlaps and is neither aborted nor published. It first finishes the transaction of a dead owner. A refused publication withdraws its announcement, and a late one announces itself again.

| Option | Rejected, by reasoning only |
| --- | --- |
| Each publisher revokes the other's writes | It keeps no staging table from the exchange of a local directory |
| One staging table, or one directory of announcements, beside the topmost parent | Credentials and tokens may permit only the partition, and running jobs of 0.4.0 have the old location |
| Wait instead of a conflict | The other publication can be refused for days |
| Keep the announcement of a refused export | A backfill that runs today would fail |

**Cost,** counted from the code. Each export lists its directory once more, lists one directory per parent, and writes and deletes one object. An append or a dynamic overwrite reads its manifests once more.

**Remains.** A parent's export deletes the partition's finished transactions, so their keys report a lost commit; that is a known issue. Accepting the parent's `_SUCCESS` instead would report success after a restore. By reading the code, a job that has published its partition and not yet ended can fail for the same reason, with the right files.

**Test.** `NestedExportTest`.
