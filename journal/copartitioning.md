# Co-partitioning an aggregation with the next join

## Problem

Without late materialization the main job shuffles every wide row twice: by all columns for `DISTINCT`, and by `(visitor_id, salt)` for the joins.
On 100 million simple clicks each shuffle has 3.0 GB, of 6.7 GB in all. The salt is drawn after the deduplication, so the existing rule, which
partitions by the consumer's keys if they are grouping keys, did not apply.

## Design

| Question | Choice | Rejected, without being built |
| --- | --- | --- |
| How does `(visitor_id, 0)` land where the deduplication was? | The planner predicts that a conditional key has its constant, and the first shuffle hashes `(visitor_id, 0)` | A hash in which zero adds nothing. It changes every logged plan's partitions, and suits only one constant |
| The deduplication wants 4,236 partitions, and the join 797 | A hash has the same relative position among any number of partitions, so the scheduler scales the owners' ranges | Equal counts, which give hash tables beyond the CPU cache or five times as many join tasks |
| Frequent keys | A sample of 16 rows per partition, as a lineage edge. A key with 16 sampled rows is hashed with all grouping keys | Probing `hot_visitors`, which misses unlisted keys. Splitting by row hash in the scheduler, where every part would fetch and decode the whole partition |
| Which rows are sampled? | A hash of the position, over all rows of the key columns | The first rows of each task, which miss a frequent key in sorted files |

Correctness needs only that the partition is a function of the grouping keys and of the accepted sample. The sample's hash is part of each task's fingerprint.
No join treats this distribution as a plain hash. The rule stops below a seeded draw that hashes the task index.
