# Recheck of bounded storage, the volume guard and dropped names

A model that wrote none of that code tested it on separate processes. No run had wrong or lost rows.

| Run | Result |
| --- | --- |
| 68 jobs, two at a time, on MinIO: the main job, and a script whose three commits share a random stage. Full stores and disks, deleted checkpoints, drains, partitions from the store, and killed or paused leaders and workers | 67 verified. One failed with `CONSUMER_ALREADY_COMMITTED`, as it must after the loss of a worker and its checkpoint |
| 773 keyed jobs of two clusters on one warehouse, during 27 unmounts of it or of a state directory, with restarts | 770 applied once, and 3 were refused. Nothing was written below a mount point |
| 1,064 random creations, writes, drops and copies by Lineal and Spark, against a model | No mismatch |
| A drop, a copy and a table of PyIceberg under one name, with `s3a://`, `s3://` and `file:/` | As documented |

The same model fixed its finds: [checkpoints that block the log](../bugs/coordinator/checkpoints-fill-log-quota.md), [resets on a full store](../bugs/storage/full-store-resets-connections.md),
[the cached ranges of a glob](../bugs/storage/cached-ranges-of-a-glob-stay.md), [a deletion that overtakes an upload](../bugs/recovery/deletion-overtakes-a-new-checkpoint.md) and [a misleading refusal](../bugs/mounts/unmount-looks-like-a-blocked-transaction.md).

Three checks became stricter:

- Invariant 7 in the simulator allowed the early deletion of any deterministic checkpoint, and now requires a refused write first.
- `DamagedCheckpointTest` had lost its deterministic first stage, which has a test again.
- `BoundedStoreTest.aFullStoreExcludesNoWorker` ran a sequence in which no error excludes a worker.
