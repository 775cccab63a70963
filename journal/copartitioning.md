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

## Measurements

100 million simple clicks, seed 101, on 8 cores of a loaded machine, with `checkpoint=never`. Three alternating runs of `shuffle.copartition=never` and `always`
in one build. Each job ran in its own network namespace, whose loopback counter gives the network bytes, and where `tc` limits all links together.

| Workers | Network MB, without | With | Task CPU s, without | With | Wall s, without | With |
| --- | --- | --- | --- | --- | --- | --- |
| 4 of two cores | 5,591, 5,346, 5,224 | 3,431, 3,458, 3,640 | 103.9, 102.5, 106.3 | 101.6, 108.0, 103.3 | 25.6, 26.8, 24.1 | 23.7, 29.3, 23.2 |
| 8 of one core | 6,260, 6,415, 6,172 | 4,145, 4,208, 4,104 | 105.5, 112.1, 112.6 | 111.9, 100.4, 117.3 | 25.9, 36.1, 32.9 | 27.4, 25.9, 28.6 |
| The same, 2 Gbit/s in all | 6,412, 6,275, 6,165 | 4,083, 4,096, 4,084 | 106.0, 109.8, 111.0 | 109.5, 112.0, 110.5 | 41.3, 42.2, 42.4 | 34.9, 36.1, 35.4 |

The network carries 34% fewer bytes, and the job takes 16% less time where the network limits it. Without that limit the differences are within the noise,
so `auto` needs remote workers. It was not compared on separate machines. The largest deduplication task has 62,000 rows in place of 23,000.

The sample takes 3.1 to 4.1 CPU s, part of which is the JVMs' warm-up that the scan would otherwise pay. It took 5.1 s in one run while positions were counted in a hash table.

One more input had 25 million clicks, of which 15% belong to a visitor that is not in `hot_visitors` and 10% have NULL. Half of its files are sorted by visitor.
The largest deduplication task had 41,000 rows against 23,000, and the job's longest task took 0.80 s against 0.85 s. The network carried 1,281 MB against 1,603, and the output matched the reference.

**A surprise:** with `checkpoint=auto`, 8 workers sent 6.1 GB against 7.8. The RANDOM stage was checkpointed, and about 2 GB more crossed the network in both modes, apparently as copies for peers.

## Limits, and what was not built

- The rule does not help one machine: the second shuffle still encodes, sorts and writes every row.
- The writer has no path for rows in partition order. A fifth of the rows still go to any partition, and both passes of the sort take about 8 of 158 CPU s in all shuffles together,
  so it was estimated to gain 2 s.
- The key must reach the aggregation from one scan through filters and projections. The late-materialized plan of realistic logs does not qualify.
- A segment reports its 64 largest partitions. If a batch keeps more than 64 partitions in place, they can hide a skewed one with less than 1.25% of the rows from the skew splits.
