# Owners' ranges around hot partitions

## Problem

On 400 workers the main job's join took 1.6 s from the 90% to its end, and the join back 0.7 s. The median worker read 342,000 rows in the join, the 90th percentile 727,000, and the last 1.4 million.

**The first guess was that the SQL causes this:** the hottest visitor's 64 salts each have about 1.5 workers' shares of the drawn rows. The batch logs showed more.
Only the first owners had ranges of the usual 150 tasks. After one partition of three shares, where two salts collide, many workers had no range, and the later owners had up to 500 tasks.
An owner refused a partition of more than twice its target, and so did each next one, until so few were left that their target had grown enough. The skipped workers then stole pieces of 40 tasks, and asked the relays for each.

## Changes

| Change | Why | Evidence |
| --- | --- | --- |
| A bisection finds the least load at which ranges cover all partitions. An owner with an empty range takes one partition of any size | Removes the skipped workers, and the overshoot of an owner that meets a hot partition at half of its share | With 8 hot keys of 64 salts on 400 owners, only single partitions exceed 1.25 shares, and under 4 owners have no range (`RangeDividerTest`) |
| A segment lists up to 512 partitions, if those beyond 64 have 16 times the mean | The 64 listed ones were the hottest visitor's. The next visitors' salts have a half and a third of that size | Not measured alone. Adds up to 448 entries to a report, only in segments with such partitions |
| The forecast treats a stage's local bytes separately | Since the [draw runs in the deduplication's tasks](aligned-exceptions.md), about 30% of its bytes stay in their partitions. At a quarter of the tasks, those of the first workers counted four times | `OwnershipTest` |
| A co-partitioned consumer keeps its producer's owners only while the largest one fetches no more than a balanced one would | The draw's local share is close to the threshold of a third | `OwnershipTest` |
| Partitions below the 16 MiB of a skew split are prefetched | One of half a share was left out, with the smaller side of its range | `OwnershipTest` |

On 400 VMs the join's median worker then read 354,000 rows, the 90th percentile 564,000 and the last 792,000. The last tenth of the workers to finish had 1.06 times the median's rows in both joins, against 2.05 and 3.14. The changes were not measured one by one there.

## Rejected without being built

| Option | Reason |
| --- | --- |
| Hash the join back by all three keys | The drawn rows would need a second all-to-all shuffle; now both joins read one prefetch |
| Space a key's salts evenly | Different keys still collide, so the variance falls by only a sixth |
| 1,024 size buckets per segment | A worker has 2.5 of them, and a hot partition's index within one is unknown |

## What remains

A partition of 1.5 shares is still one task. The 60,000 default rows have one key and almost no bytes, so their partition's quarter of a share is not counted.
