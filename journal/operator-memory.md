# Operator memory and spilling

## Problem

Every blocking operator must finish within one budget, also when a key holds 30% of the rows. Hash
partitioning cannot divide one key, so each operator needs another answer to that.

| Operator | Over budget | One frequent key |
| --- | --- | --- |
| Aggregation | Writes its states to 32 partitions, and recurses | Adds one state row per spill |
| DISTINCT | Keeps the table as a filter, and partitions the absent rows | Is filtered |
| Join | Partitions both sides, and recurses | Block nested loop, with the probe rows' match marks on disk |
| Sort, TopN | Sorted runs | No special case |
| Window | Sorted rows and tree levels are paged to disk | Two bits per row stay in memory |

## What failed

The property tests passed with budgets down to zero bytes, yet four of eight queries ran out of heap on
25 million clicks with 512 MiB for two slots and two shuffle partitions.

1. An operator checked its size after adding a page. A buffer just under the budget had then already
   doubled, and for a moment took three times the budget. Reserving twice the size of growable buffers
   fixed three of the four queries. The price is an earlier spill: a buffer fills between a quarter and a
   half of the budget.
2. A window released its reservation at the end of its output, but a lambda of the enclosing source still
   referenced its rows while the spilled remainder was sorted. `PageSource.runAtEnd` now drops its source.

Accounting tests cannot find either fault, because the accounts were right. Only a small real heap does.

The worker's budgets add up to 70% of the heap, and the default old generation is 67%. With
`NewRatio=6` it is 86%. On the main job that changed nothing measurable (two runs each, wall and CPU
seconds): 17.0 / 256 and 12.7 / 188 by default, the first with cold memory; 13.2 / 196 and 12.3 / 181
with 6; 13.6 / 201 and 12.8 / 188 with 14. Pre-touching the heap gave 12.7 / 188, and started 3 s later.
[G1](garbage-collection.md), whose generations have no fixed sizes, has since replaced that collector.

## A broadcast that does not fit

At first each task partitioned the whole broadcast to disk again. With a hint that broadcast 25 million
clicks to a scan of orders, the operators took 39.8 CPU s. A task's own rows are nearly always the smaller
side in that situation, so the task now hashes those and streams the broadcast: 4.9 CPU s, without a spill.

## Small heaps and long values

A slot has about 21 MiB of buffers outside the budgets, which leave 30% of the heap. Workers accepted 16 MiB per core.
They now use one slot per 96 MiB. Refusing such a configuration would have broken those that work for narrow rows. One slot
aggregated 2 million keys on a heap of 48 MiB and not on 32 MiB, so 48 MiB is the minimum.

Next, one worker with two slots and 512 MiB ran jobs on 0.5 to 1 GB of values of 1 to 10 MB. Scans survived, as did 600 columns,
100,000 shuffle partitions and a write of 5,000 table partitions. Elsewhere a limit counted rows, and so bounded no bytes:

| Holder | It held | Now |
| --- | --- | --- |
| Sort | At least 64 rows per page, of 32 runs | 1 MiB per page, and fewer runs per merge |
| Shuffle reader | One page of every run, which is most of the input when a run has three rows | 16 MiB of large pages; the others are decoded again when read |
| Join, explode, `FIRST_VALUE` | One value, copied for 4,096 rows by the consumer | Pages are split. A dictionary's longest entry is cached, so short values cost no lookup per row |
| `REPEAT` and its kind; predicates that compute strings | Results for 4,096 rows | Slices grow from one row while the thread's allocations stay small |
| Range bounds | A whole key per partition: 229 x 8 MB | Prefixes, 16 MiB in all |
| `MAX`, `FIRST` | 64 replaced values | Compaction by bytes too |
| One `COLLECT_LIST` | Everything, until the worker died | `OUT_OF_MEMORY` after 10 s, and no worker lost |

What failed, or was rejected:

- Sizing slices by the result missed `md5(repeat(...))`, whose result is short. Only the allocation counter sees the intermediate.
- A check for six times an output row's size in free heap refused a 25 MiB row with 120 MiB free, yet passed a 48 MB
  array that then exhausted the heap in the Parquet writer. It was removed, and the writer skips its dictionary for such a row.
- Without `ExitOnOutOfMemoryError`, five failing jobs ended in 5 to 12 s, against 36 to 62 s and ten lost workers each.
  But the error can strike any thread in the middle of changing shared state, and a wrong result is worse than a slow failure.
- Slices for a window's `COLLECT_LIST` would aggregate a frame that covers its whole partition once per slice. It remains a limit.

## Tasks of several times the heap

The attribution job failed with `OUT_OF_MEMORY` on tasks of 250 MB and 96 MiB per core, although it spilled. The first guess was an unreserved buffer
in the join. A heap dump at the refused allocation, summed by reference path, showed that the join's account was right:

| Holder | MiB of 77 | Its budget |
| --- | --- | --- |
| Join table and index | About 30 | 33 |
| Fetched pages | 14 | 10; each input rounds up to whole blocks |
| One open page per run of the shuffle inputs | 7 | None, and it grows with the number of runs |
| Classes, jar indexes, pooled network buffers | 13 | None |
| Sort arrays of the shuffle writer | 3 | 12 |

Of all these, 12 MiB were the unused ends of the 1 MiB regions of large arrays. The budgets took 70% of the heap and `Heap` refuses at 85%, which left 14 MiB for everything else.

- The budgets now divide what remains after 16 MiB per process and 16 MiB per slot. That is 1 to 2% less at 1,400 MiB per core.
- Open pages count against the operators' budget, and take at most a quarter of it. Before, only pages above 256 KiB were bounded.
- A scan's compressed bytes count too, and a spill partitioner's buffers shrink with the budget.
- Operators and scans ask `Heap` before they grow, and spill if it is full. Halving the budget on each retry was rejected: it first wastes the failed attempt.

The changes were measured only together. Tasks of 257 and 680 MB now pass on 96 MiB per core without a retry. A reported failure with 256 MiB per core
did not recur in three runs of the old code. One possible cause is a lookup's scan that opens while the sort holds half of the budget; the last change addresses that.
