# After a restore, a running worker kept an earlier draw

Script: `core-1-worker-mixes-draws-after-state-restore`. Found by a model that tested the core.

- **Symptom.** A job succeeded with two values of one `uuid()` subquery.
- **Cause.** A restored log repeats attempt numbers, epochs and execution ids. The worker reused its cached broadcast for the repeated attempt. By reading, the leader could also adopt
  a running batch of the lost attempt, or take an old segment for an accepted one with the same id.
- **Fix.** An attempt is also identified by its logged start time. `RunBatch` carries it, and the worker replaces a cache with another. An execution id now contains its time,
  so ids do not repeat, and a batch that is older than its attempt is not adopted.
- **Not chosen.** Dropping the caches at every registration would hold each broadcast twice after a failover.
- **Cost.** A field in protocol 3, and ids of 16 digits in file names and log records. If a new leader's clock is behind, its first batches may run again after a reconnection.
  The adoption check assumes that a restored coordinator's clock is not behind by more than the restore took; the cache check needs no such assumption.
- **Tests.** `WorkerTest.readsTheBroadcastAgainForAnAttemptThatARestoredLogHasRestarted`, `RestoredLogTest`.
