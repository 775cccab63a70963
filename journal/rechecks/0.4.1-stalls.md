# Recheck of partitions and stalls

A model tester, who wrote none of these fixes, tried to break them at commit 32bc4c6c.

## What ran

| Run | Result |
| --- | --- |
| `bin/fault-test` on MinIO, seed 90417: 27 jobs, 84 faults, among them pauses, kills and failovers | No violation, and no worker was taken for partitioned |
| 5,000 random schedules with partitions from seed 4,731,000,000, and 5,000 mixed ones from 2,731,000,000 | None failed |
| 3 or 4 of 10 to 20 real workers drop packets to their shuffle port, while a stage of one task reads them | All queries succeeded, but see the find. Their rows were not compared |

## Find: a few unreachable sources get healthy readers excluded

`NetworkPartitions.selectRemainingSide` sizes the sources' side by the count in the heartbeats, but the readers' side only by the readers that it has seen. Three silent sources so outnumber a batch and
its duplicate, and the two healthy readers are excluded. The known pairs then keep the faulty side, and `suggestsPartition` charges no source. That repeats every 6 s, until a batch lands on a faulty worker.

| Three faulty workers | Time | Healthy workers excluded |
| --- | --- | --- |
| Of 20 real workers, no fault | 2.3 to 3.3 s | 0 |
| Of 20, release 0.4.0 | 10.1 and 12.4 s | 0 |
| Of 20, this commit | 24.7 and 30.2 s | 5 and 7 |
| Of 100 in `ManualCluster`, until all three are bypassed | 9 to 30 s | Up to 19, faulty ones included |

| Fix, tried only in the simulator and not part of this commit | Result |
| --- | --- |
| Always size a reader's side as all workers less its sources | `PartitionTest` fails with 20 of 100 cut off: 153 s against a bound of 94 s |
| Do so only if the sources are under a third of the workers, and only for a reader that is not a silent source itself | The three are bypassed after 3 s, and no other is excluded. `WorkerPartitionTest`, the cases of `PartitionTest` between workers and 1,500 schedules pass |

## Read, but not measured

- After a failover, one absent holder of over 16 checkpointed segments can block its readers until the wait for registrations ends (`Restores.restoreSegments`). Before, they read the store at once.
- `FileInitializers.initializeLibraries` runs last on the warm-up thread, so a lack of descriptors in a worker's first moments can still break it.
- `Speculator.isStalled`, late restores, the index of uncopied segments and the copy beside an upload showed no defect in reading, and ran only within the runs above.
