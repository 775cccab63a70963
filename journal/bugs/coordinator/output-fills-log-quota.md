# A job's output fills the S3 quota that holds the job log

Found by a model that audited faults. One that tested the operator's tools showed it for inodes: `operator-2-job-exhausts-inodes-and-stops-cluster`.

The job cannot log its end, and cleanup waits for that record.

| Rejected option | Obstacle |
| --- | --- |
| Delete the job's files before its end is logged | The log still says that its batches are accepted, so a successor would continue a job without its files. A deposed leader that cannot append cannot prove that no successor has logged an intent, so it could delete committed files |
| A reserve object, deleted when an append fails | Safe, but the job's workers retry their uploads and take the space first, so they must be stopped before. It stores megabytes in every state directory, and frees nothing where a quota is computed late or the bucket keeps versions |

A measurement rules out the second for MinIO. Under a hard quota of 64 MiB, a job wrote 1,841 MiB before MinIO refused the first PUT,
60 to 70 s later (one run). A reserve would pass the test and free nothing in use. Only deleting the job's files helps, and that needs a lock against a successor's commit, which a full store cannot write.

That run found another bug. MinIO reports the quota with HTTP 400, which became `INVALID_ARGUMENT` although a full store must be retried.
It is now transient, and so is Ceph's `QuotaExceeded`, which was tested with a mock only (`S3ResponseTest.fullQuotaIsRetried`).

**Fix.** A full store still deletes, so a deletion can carry one bit. Each leader stores a record and a guard at the start of its term. Deleting the guard appends the record,
which stops all running jobs. The leader then checks that it has no successor, and a successor looks for the record after its takeover, so one of them sees the other.
Cleanup thus still follows a durable record that every later leader obeys. A job with an open intent in the log is not cleaned.
While the log is readable, the term also outlasts its 10 minutes without an append until the jobs' timeouts have passed; the default timeout is 30 minutes.

One record per job was rejected: it costs three requests per job, and no job advances without the log anyway.

**Measured,** one run each. Under MinIO's hard quota of 8 MB, with a timeout of 60 s, the job failed with `NO_PROGRESS` 237 s after its submit, its 34 MB were gone, and the next job succeeded. The inode script passes in 21 s.

**Cost.** One listing and two empty objects per term, also for a standalone run; a takeover adds a listing and two deletions. The cluster serves no request until the longest progress timeout has passed.
The simulator does not model the record.

**Tests.** `ReservedRecordTest`; in `StrayFileTest`, `deletesOutputThatFillsTheQuotaOfTheLog`, `successorStopsAJobThatWasCleanedBeforeItsEndWasLogged` and `fullStoreStopsNoJobBeforeItsTimeout`.

**Follow-up.** A model that checked this fix found `recheck-241-stale-stop-record-fails-all-jobs`: a paused leader stored its record after a successor had deleted the guard, so the next takeover stopped all jobs.
A record is now ignored if a later term has a guard, which that term writes only after it has logged the inherited stops (`lateRecordOfAReplacedLeaderIsNotInherited`).

**Open.** A coordinator cannot take over a full store, and must not append the record of a leader that may be alive. A job that a leader took over earlier must log its stop before the search for its commits,
so it is not cleaned either. `StrayFileTest.newLeaderCleansAJobInAFullStore` is an expected failure for the first case.

For row R33 a way around the first case was designed, but not built. A standby would delete the guard and then check that the log has no started commit, and a leader would check its guard after it has logged one, so that one sees the other.
That costs a request per commit, and does not suffice: the standby cannot tell a restored log from a current one, and only a write of the transaction's decision keeps an unlogged commit from naming the files that it deletes.

`JobLogTest.unmountedStateIsAnOutage` failed once after this fix, because the log's directory existed again after its move. The inferred cause is the reservation at the start of the term, so the test now awaits that write.
