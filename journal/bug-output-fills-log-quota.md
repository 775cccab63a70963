# A job's output fills the S3 quota that holds the job log

No script. Found by a model that audited faults. **Open;** neither option was built.

The job cannot log its end, and cleanup waits for that record.

| Option | Obstacle |
| --- | --- |
| Delete the job's files before its end is logged | The log still says that its batches are accepted, so a successor would continue a job without its files. A deposed leader that cannot append cannot prove that no successor has logged an intent, so it could delete committed files |
| A reserve object, deleted when an append fails | Safe, but the job's workers retry their uploads and take the space first, so they must be stopped before. It stores megabytes in every state directory, and frees nothing where a quota is computed late or the bucket keeps versions |

A measurement rules out the second for MinIO. Under a hard quota of 64 MiB, a job wrote 1,841 MiB before MinIO refused the first PUT,
60 to 70 s later (one run). A reserve would pass the test and free nothing in use. Only deleting the job's files helps, and that needs a lock against a successor's commit, which a full store cannot write.

That run found another bug. MinIO reports the quota with HTTP 400, which became `INVALID_ARGUMENT` although a full store must be retried.
It is now transient, and so is Ceph's `QuotaExceeded`, which was tested with a mock only (`S3ResponseTest.fullQuotaIsRetried`).

`StrayFileTest.deletesOutputThatFillsTheQuotaOfTheLog` shows the bug.
