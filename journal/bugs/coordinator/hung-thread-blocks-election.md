# A replaced leader with a hung mount never led again

Script `core-9-hung-mount-keeps-former-leader-from-standby`, from a model that tested the core. First noted by a model that read [the fix for hung warehouses](../sql/failing-or-hung-warehouse.md).

- **Cause.** The election loop waited for all threads of the ended term. If the successor then died, the cluster had no leader, also for other warehouses.
- **Fix.** It waits 5 s, and so does a shutdown for the write probe. A thread that continues later is like a paused leader's. A standalone run still waits, because no cleanup follows its last one.
- **Test.** `JobLogTest.replacedLeaderWithAHungThreadCanLeadAgain`.
