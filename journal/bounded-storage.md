# Bounded storage

**Problem.** On release 0.4.1, five of 20 stores filled during the main job's last stage, and the job stayed in its commit for 440 s. It held 74 GB of checkpoints, of which 55 GB could no longer be read by anything,
and it kept uploading them. Checkpoints were deleted only at a job's end. Healthy workers were excluded for the store's errors. [Recovery](../docs/internals/recovery.md#freeing-space) has the resulting rules.

## Decisions

| Question | Choice | Rejected |
| --- | --- | --- |
| Who deletes | The leader, by listing the job's prefixes | Workers, by name: the writer may be gone, and failed uploads leave parts that nobody has recorded |
| Unread checkpoints of a random stage | Stay until its outputs are published | Deleting them like the others: one damaged copy downstream would then be a rollback |
| When | A second after a stage becomes obsolete | At once: most jobs would add requests and log records to their commit, just before cleanup |
| A log in the full store | Deterministic checkpoints go before their record. A leader that still lists one finds it missing, and recomputes | Waiting for the record, which needs the space |
| The error | `STORE_UNAVAILABLE` with a mark in its message | A new code, which about 60 classes that retry the old one would have to know |
| The budget | Five times the scanned bytes, for optional copies only | A tenth: wide shuffles reach 1.8 times their input, and a chain needs two at once to move its copy forward. The default is derived, not tuned |

## What went wrong

- The simulator's new invariant failed in the default schedules: a repeated report of an upload revived a checkpoint whose deletion was under way. Such a report is now ignored, and a deleted random checkpoint is never written again.
- Ten of 50,000 schedules with a capacity then hung: an isolated job waited for the copy of a segment that could no longer get one. Such a segment no longer counts as uncopied.
- MinIO was expected to answer 507. A disk that fills during a PUT gave `IncompleteBody`, a 500 that names the cause, or a reset, and the first real runs stalled. Seven such responses to one request now count as a full store.
  A broken proxy could imitate that, so random copies go only after 30 s in which no write has succeeded.
- MinIO moves deleted objects to a trash directory, which held 73 MiB for over a minute. The runs below emptied it every 0.1 s. Without that, a job on a store with a tenth to spare still succeeded, in 49 s instead of 12.
- Without uploads to wait for, a stage's trial spread to a second worker after two failures. It now stays while its worker runs a batch.

## Real processes

6 million realistic clicks (801 MiB; the output is 0.69 of that) on four workers of 2 slots, two coordinators and one MinIO, all on 4 shared cores. Each disk is a tmpfs. One run each, all verified and without a rollback.
Peaks are shares of the input, sampled about ten times a second. The wall times are noisy.

| Limit | Fault when the join starts | Wall s | Store beyond input and output | Workers' disks |
| --- | --- | --- | --- | --- |
| None, with deleted objects still counted, as before this change | | 24, in new processes | 0.12 | 1.35 |
| None | | 27, in new processes | 0.041 | 1.36 |
| The store has 0.1 to spare | | 11.6 | 0.042 | 1.36 |
| | A worker is killed | 10.2 | 0.041 | 1.35 |
| | The leader is killed | 16.5 | 0.043 | 1.37 |
| 0.05 to spare | | 12.8 | 0.041 | 1.36 |
| 0.02 to spare, less than the random stage | | 42.0, of which 30 are the wait before it is given up | 0.020 | 1.36 |
| The disks have 0.5 | | 11.3 | 0.042 | 0.32 |
| | A worker is killed | 11.1 | 0.044 | 0.36 |
| | The leader is killed | 14.9 | 0.046 | 0.33 |

Unlimited disks hold the input cache. It keeps 2 GiB free, so it was off on the small ones; a cache that must shrink at full size was not measured.

## Cost after a loss

Slowdowns in the timed model, before and after. The savings were measured together, because none moved a figure beyond its spread. The model has no damaged checkpoints, where the cost lies: the repair now starts from the tables.

| Run | Before | After |
| --- | --- | --- |
| `losses 4`, 100 workers, repeated losses | 1.16 to 1.48 | 1.21 to 1.46, of a base that is 1.6% shorter |
| 400 workers, repeated losses | 1.17 to 1.23 | 1.17 to 1.21 |
| 400 workers, 30% at once | 1.03 to 1.17 | 1.03 to 1.17 |
| The plan of 0.3.0 on 400 workers, repeated losses | 1.39 to 1.56 | 1.37 to 1.53 |
| `preemption 7.5 100 2`, all hardware | 1.03 to 1.14 | 1.03 to 1.14 |

## Features that it meets

| Feature | Test |
| --- | --- |
| Random stages, rollbacks, fingerprints, several commits, failovers, drains, partitions | `RandomScheduleTest`, with and without a capacity |
| A restored or copied log, and so a backup | `ScenarioTest`. A missing checkpoint counts as damaged, and a copy's leader deletes none while the original runs |
| The order of deletions, the last copy, exclusions and the error | `BoundedStoreTest` |
| The real commit and log | `CheckpointDirectoryTest`, `CheckpointRevocationTest` |
| Lookups | `RemoteInputTest` |
