# One failing location stopped all cleanup

Scripts: `history-1-mistyped-bucket-blocks-all-cleanup`, `tables-5-one-bad-location-blocks-all-cleanup`.
Found by models that tested client histories and tables, and by one that read the design.

**Symptom.** After a job failed on a misspelled bucket, its checkpoints and its other table's files stayed for good.

**Cause.** The first exception ended a pass, and a missing bucket was retried like an outage. Each pass over an unreachable
bucket also held one of four threads for 40 s.

**Fix.** Each data directory, and the checkpoints and results, is a step of its own. A missing bucket holds nothing. After a
step has timed out, `CircuitBreaker` fails other steps on the same buckets at once for 10 s, so the queue drains.
More threads would only move the limit, and each pass can hold a table's metadata.

**Cost.** Cleanup can start up to one more interval after a store has returned. A job whose location denies listing stays in
the log until access is restored.

**Tests.** `JobCleanerTest`, `S3StoreTest.missingBucketIsRecognized`.
