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
