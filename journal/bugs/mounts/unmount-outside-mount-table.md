# An outage that no worker's mount table showed failed running jobs

Found by the fault harness (`--commit-faults UNMOUNT_WAREHOUSE`) once its checker no longer excused `ACCESS_DENIED`. No script.

| Symptom | Cause | Fix | Test, which failed before |
| --- | --- | --- | --- |
| 38 of 160 jobs failed with `ACCESS_DENIED` in 26 outages of under 3 s | A quorum of workers that miss a table's probe counted as a misconfiguration | The leader first looks for the probe itself. While it is missing there too, the job waits, or fails with `TABLE_NOT_FOUND` after 20 s if the table was deleted | `MountOutageTest` |
| `COMMIT_CONFLICT` for a missing staged file, in 2 of 76 outages | The mount vanished between the leader's check and its write of the probe, so workers wrote below the mount point | The check is repeated after the write | `VanishingMountTest.aProbeBelowTheMountPointDoesNotCountAsWritten` |
| The same race for a new table, by reading | Only the mount table was checked | The job waits up to 20 s while a directory is another one than at its submit | `StoreTasksTest.creationWaitsIfItsWarehouseIsHiddenDirectlyAfterTheSubmit` |
| `OUTCOME_UNKNOWN` for a new table, once | Inferred: the record's copy was written below the mount point, and looked like that of a moved table | Without a failover, that preparation is repeated for 20 s | `StoreTasksTest.recordCopyBelowTheMountPointDelaysACreation` |

Before the fixes, the second failed `CommitFaultHarnessTest` in one of nine runs; its probe was found below the mount point.

- **Measured.** With these fixes, 800 jobs met 159 such outages without a violation, 300 of them with a REST catalog.
- **Failed attempt.** Writing the probes again instead of looking for them. The harness then showed tables that were committed below the mount point.
- **Cost.** One more listing per job and existing local table, and one more round of failed batches before a real misconfiguration fails its job; not timed.
- **Changed test.** `HistoryCheckerTest.unmountExplainsNoDenial` now covers both unmounts.
