# A partition keeps the side that cannot finish the job

Found by a model tester, on eight workers.

| Fault | Effect |
| --- | --- |
| Five lose the store and the other three | The three were excluded for 30 s and then 120 s. In 3 of 5 jobs no task finished until the partition ended |
| Five accept no shuffle connection, with `checkpoint=never` | The leader could exclude the three healthy ones |

**Cause.** `NetworkPartitions` chose the remaining side by its size. A pair of reader and silent source shows neither which of them is at fault, nor who reaches the store.

**Fix.** Both workers [probe](../../partitions.md#probes) all others and the store.

**Cost.** A lasting partition makes two workers try a connection to every other one each 4.5 s. The messages between leader and worker have two more kinds.

Tests: `PartitionProbeTest`, `ConnectionProbeTest`.
