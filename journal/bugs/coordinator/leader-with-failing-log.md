# A leader whose log writes failed was never replaced

Script: `load-5-leader-with-failing-writes-is-not-replaced`. Found by a model that tested the cluster under load.

**How it showed.** The store took the leader's heartbeats and refused its larger log entries. No job started, beside a healthy standby.

**Cause.** Standbys judge a leader by its heartbeat alone.

**Fix.** A leader omits its heartbeat while its log is failing, so a standby takes over after about 10 s. A failed snapshot is postponed instead of repeated, since it blocked all entries behind it.

**Cost.** If the store refuses the entries of every coordinator, they take over in turn.

**Case `tables`.** A leader that alone could not write the warehouse kept leading. One unwritable table is no reason for a failover, so the leader probes the tables of a job whose
commit meets an outage, and names a directory that it cannot write in its heartbeat. A standby that writes there ten times in a row takes over. A missing or empty local directory
may be a mount point, so it counts as unwritable without a write, and a standby with the mount replaces a leader without it.
The exception is a job whose tables are all new and whose first write has failed: that job writes there anyway. At first no empty directory was probed, so the first job of a warehouse could not start.
A standby that lacks the mount of a still empty warehouse cannot be told from one that has it. The heartbeat gains two optional fields. A kill during a probe can leave a hidden file of 1 KiB.
A read-only mount, which is `ACCESS_DENIED`, was at first not counted (`recheck-77-leader-with-read-only-warehouse-stays`, found by a model that checked the fix;
`JobLogTest.standbyReplacesALeaderWhoseWarehouseIsReadOnly`). The jobs before the takeover still fail.
Not covered: a separate `data_directory`. Hung writes and failed publications were [fixed later](../sql/failing-or-hung-warehouse.md).

**Tests.** `JobLogTest.standbyReplacesALeaderWhoseLogWritesFail`, `failedSnapshotDoesNotBlockTheLog`, `standbyReplacesALeaderThatAloneCannotWriteTheWarehouse`,
`standbyReplacesALeaderThatAloneCannotWriteAnEmptyWarehouse`, `warehouseThatNoCoordinatorCanWriteCausesNoTakeover`, `WriteProbeTest`.
