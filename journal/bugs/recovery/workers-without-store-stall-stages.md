# Workers that cannot reach the store stall a stage

Found by a model tester (`network-2`, `network-3`, `network-4`, `restore-2`). Healthy workers idled for 40 s at a time, the store client's timeout.

| Wait | Cause | Fix |
| --- | --- | --- |
| A scan or write | With over a tenth of the workers cut off, their delay was the typical one | An idle slot duplicates a batch without progress |
| A checkpoint | The batch has no slot, so its worker looked idle and got the other's duplicates. No third execution started | Duplicates avoid workers with a stalled batch, a third one starts, and an overtaken upload raises the slowdown |
| A restore | It had no alternative | A worker without a restore repeats it. Restores and copies from peers no longer share a worker's three downloads |

[Partitions](../../partitions.md) has the options that failed.

**Cost.** A batch that makes no step for twice its computation and 1.5 s may now get a duplicate on an idle slot although many others are as late.

Tests: `StoreOutageTest`, `PartitionTest`.
