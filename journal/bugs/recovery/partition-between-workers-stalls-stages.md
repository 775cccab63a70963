# A partition between two halves of the workers stalls every stage

Found by a model tester (`network-1`). With 8 of 16 workers cut off from the other 8, the job did not end until the partition did.

**Cause.** Reachability was recorded per segment and holder. A bypassed segment was restored onto the next worker, which half of the readers could not reach either.

**Fix.** `NetworkPartitions` derives the sides from the pairs of reader and silent source, and continues on the largest. [Partitions](../../partitions.md) has the options that failed.

**Cost.** The smaller side idles until a probe reaches it.

Tests: `WorkerPartitionTest`, `PartitionTest`.
