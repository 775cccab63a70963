# An online backup lost the rows that a job moved between tables

Script: `admin-1-online-backup-loses-moved-rows`. Found by a model that tested the operator's tools.

- **Symptom.** The backup had a job's `DELETE`, but not its earlier `INSERT` into the archive.
- **Cause.** `find` visits the tables at different times.
- **Fix.** A first traversal finds the latest modification time of a version, and a second lists the versions up to that time. A version is written after its predecessors are published, so the second traversal sees those.
- **Rejected.** A time from the backup's own clock, which can differ from the file server's. Repeating until two listings agree, which may never happen.
- **Cost.** A second traversal and 1 s. It relies on the file system's modification times being in order.
- **Test.** `BackupTest.commitsDuringTheTraversalAreNotBackedUpOutOfOrder`.
