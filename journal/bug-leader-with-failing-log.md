# A leader whose log writes failed was never replaced

Script: `load-5-leader-with-failing-writes-is-not-replaced`, case `log`. Found by a model that tested the cluster under load.

**How it showed.** The store took the leader's heartbeats and refused its larger log entries. No job started, beside a healthy standby.

**Cause.** Standbys judge a leader by its heartbeat alone.

**Fix.** A leader omits its heartbeat while its log is failing, so a standby takes over after about 10 s. A failed snapshot is postponed instead of repeated, since it blocked all entries behind it.

**Cost.** If the store refuses the entries of every coordinator, they take over in turn.

**Still open.** Case `tables`: a leader that alone cannot write the warehouse keeps leading. One unwritable table is no reason for a failover,
so a fix needs the standby to show that it can write that location.

**Tests.** `JobLogTest.standbyReplacesALeaderWhoseLogWritesFail`, `JobLogTest.failedSnapshotDoesNotBlockTheLog`.
