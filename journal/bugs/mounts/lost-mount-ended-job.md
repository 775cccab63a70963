# A lost mount ended a job, or received its new table

Script: `core-4-new-table-is-published-into-mount-point`, found by a model that tested the core. The other rows come from models that read the fixes of
[publication](../commits/publication-without-checks.md) and of [deleted warehouses](../command-line/run-outlives-deleted-warehouse.md).

| Symptom | Cause | Fix |
| --- | --- | --- |
| An unmount of over 20 s ended a commit or a standalone run | It was not told from a deletion | `DirectoryIdentity` compares inodes: a mount point is another directory, and a deleted one is missing. An unmount is an outage like any other |
| A new table with a `data_directory` was published below the empty mount point | Only the data directory had a probe | The job's metadata directory gets one too |
| A standby without the mount created an empty table there | It wrote its own probe, and workers saw the earlier leader's | Its probe has one byte, which a worker removes. An empty new table needs that confirmation |
| A leader that had never seen the mount ended the job after 20 s, as a model's review found | It has no inode to compare | It waits if the nearest existing path is a dangling link, or an empty directory with nothing mounted on it |
| After a remount, a standalone run took the deletion of its directory for an unmount, and waited 10 minutes | It kept the first mount ids | It reads them again when an outage ends (`MountedStoreTest.deletionAfterARemountIsNoUnmount`) |

**Cost.** A job whose table directory was replaced by an empty one, or by one on another device, waits for the progress timeout. So does one whose warehouse is emptied during a failover.
A standalone run waits 10 minutes, as for any outage of its log.

A mount point with entries needed [the mounts in the log](write-below-mount-point.md).

**Tests.** `StoreTasksTest.jobWaitsForAMount*`, `MountedStoreTest.unmountStaysTransientAfterTheTimeout`,
`DirectoryCommitTest` (`newTableWithADataDirectory*`, `newLeaderCreatesAnEmptyTable*`).
