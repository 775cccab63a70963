# An unmount within one write lost a log entry

Script: `ledger-2-brief-unmount-leaves-gap-in-job-log`, found by a model that checked a record of clients under faults.

- **Symptom.** An acknowledged entry was below the mount point of `--state`. The log had a gap, so no coordinator could lead after a restart.
- **Cause.** The probe was read before and after each request, and the mount vanished and returned between the two reads.
- **Fix.** After a write, the directory is opened once, and both the probe and the object are looked up through that handle. A missing object is an outage, so the write is repeated.
- **Rejected,** by reasoning. A lookup by path can fall into the next unmount, and find the hidden object.
- **Cost.** Two opens, a read and a `stat` per write to a local state directory; not timed.
- **Test.** `MountedStoreTest.writeBetweenAnUnmountAndARemountIsNotAcknowledged`.
