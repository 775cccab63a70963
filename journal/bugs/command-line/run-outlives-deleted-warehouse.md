# A standalone run waited for its deleted warehouse

Script: `recheck-17-run-hangs-after-warehouse-deletion`. Found by a model that rechecked [the fix for unmounted state](../mounts/unmounted-state.md).

After `rm -rf WAREHOUSE` a run retried its log, whose outage timeout is 10 minutes, and could not act on SIGTERM. `MountedStore`
cannot tell a deleted directory from an unmounted one, and reported both as transient.

For a standalone run, that error becomes permanent after 20 s, the time that a commit waits for a missing table. The run exits with
code 4 and names the directory. A shorter timeout for all log errors was rejected, because runs would no longer survive an S3 outage.

Cost: a standalone run does not survive a move of its warehouse for more than 20 s. [An unmount](../mounts/lost-mount-ended-job.md) stays transient. Test: `MountedStoreTest.outageIsPermanentAfterTheTimeout`.
