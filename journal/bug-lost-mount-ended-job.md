# A lost mount ended a job, or received its new table

Script: `core-4-new-table-is-published-into-mount-point`, found by a model that tested the core. The other rows come from models that read the fixes of
[publication](bug-publication-without-checks.md) and of [deleted warehouses](bug-run-outlives-deleted-warehouse.md).

| Symptom | Cause | Fix |
| --- | --- | --- |
| An unmount of over 20 s ended a commit or a standalone run (C20) | It was not told from a deletion | `DirectoryIdentity` compares inodes: a mount point is another directory, and a deleted one is missing. An unmount is an outage like any other |
| A new table with a `data_directory` was published below the empty mount point | Only the data directory had a probe | The job's metadata directory gets one too |
| A standby without the mount created an empty table there | It wrote its own probe, and workers saw the earlier leader's | Its probe has one byte, which a worker removes. An empty new table needs that confirmation |

**Cost.** A job whose table directory was replaced by an empty one, or by one on another device, waits for the progress timeout. A leader that has never seen the table still
fails the job after 20 s, as `history-7-standby-without-mount-reports-false-success` requires. A standalone run waits 10 minutes, as for any outage of its log.

**Tests.** `StoreTasksTest.jobWaitsForAMountThatItsLeaderHasLost`, `MountedStoreTest.unmountStaysTransientAfterTheTimeout`,
`DirectoryCommitTest` (`newTableWithADataDirectory*`, `newLeaderCreatesAnEmptyTable*`).
