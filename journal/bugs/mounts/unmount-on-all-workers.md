# A brief unmount on all workers failed running jobs

Found by the fault harness (`--commit-faults UNMOUNT_STATE`), whose history checker excused it.

- **Symptom.** Jobs failed with `ACCESS_DENIED` after an unmount of under 3 s, although a job should wait for its store. An unmount of the warehouse did the same.
- **Cause.** `MountCheck` took every missing probe for a misconfiguration, and a quorum of such reports ends a job.
- **Fix.** A worker reports `STORE_UNAVAILABLE` if it has seen the probe of the state or checkpoint directory before, or if a mount that it had is missing. The checker no longer excuses `UNMOUNT_STATE`.
- **Measured.** With two workers and a bind mount of the state or the warehouse removed for 5 s, a write failed in release ac5a70b3 and succeeds now.
- **Rejected,** by reasoning. Counting every table probe that disappears as an outage: a job whose table is deleted would wait 30 minutes.
- **Not covered.** Workers that all start during the outage, and a warehouse behind a symbolic link whose target disappears with the mount. For a warehouse, [the leader now decides](unmount-outside-mount-table.md) these cases.
- **Cost.** Two reads of the mount table per job, table and worker; not timed. A job whose checkpoint directory is emptied while it runs now waits for the probe's return or its progress timeout, instead of failing at once.
- **Tests.** `WorkerTest.missingStateIsAnOutageOnceAnyJobHasSeenIt`, `MountCheckTest`, `HistoryCheckerTest.unmountExplainsNoDenial`.
