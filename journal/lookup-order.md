# The order of a lookup's tasks

## Problem

A scan's tasks have equal byte ranges, and the scheduler weighed them equally. But [a large page](large-parquet-pages.md#task-boundaries) belongs to one task. In the main job's input, a task then has up to 490,000 rows
against a mean of 52,000, and its neighbors have none. In the last stage that is a third of a slot's whole share on 16 cores. If it starts late, the other slots wait for it.

The tuning input hid this, because its last files have small row groups. A model of the batch sizes on 200 random orders of the same 48 files, with time proportional to rows, gave these times over the ideal:

| Weights | The tuning order | Mean | Upper quartile | Worst |
| --- | --- | --- | --- | --- |
| Equal | 1.04 | 1.13 | 1.19 | 1.26 |
| Half equal, half by rows | 1.02 | 1.07 | 1.11 | 1.15 |
| By rows | 1.03 | 1.04 | 1.05 | 1.09 |
| **A task of at least 4 times the mean takes the weights of its empty neighbors** | 1.03 | 1.04 | 1.05 | 1.13 |
| The same from 6 times | 1.03 | 1.07 | 1.11 | 1.15 |

## Decision

The leader has each task's row count from the first scan, so `RescanWeights` needs no new message or record. The existing rule for heavy tasks then starts the large ones first.

Weights by rows are wrong after a filter: a range of tasks without output would become one very long batch. The chosen rule moves weight by at most 15 tasks, and only if the first scan kept half of its rows.
It changes nothing for input with small pages. The sizes of the lookup's shuffle input were rejected as a measure, because exceptions can be concentrated for other reasons.

## Result

26 million clicks and 16 slots on a loaded machine, one pair of runs for each order of the files. Times varied too much to compare, so the table gives the share of the stage
for which the slots were idle at its end, from the times at which the last 16 batches were accepted.

| Order | Workers | Idle before | After | Files before | After |
| --- | --- | --- | --- | --- | --- |
| 1 | 1 | 11.3% | 3.9% | 89 | 113 |
| 3 | 1 | 1.6% | 1.3% | 104 | 113 |
| 2 | 4 | 1.6% | 1.8% | 107 | 124 |
| 4 | 4 | 2.7% | 0.5% | 103 | 122 |
| 5 | 4 | 5.1% | 3.2% | 92 | 113 |

The mean gain is 2.3% of the stage, against 9% in the model. With several workers, each runs its largest range first, which the model lacks.
The price is a fifth more files. The output of a sixth order was verified, and its bytes grew by 0.01%.

**The first scan has the same tail**, 2 to 13% of its time in these runs, which the scan of orders partly fills. The leader knows no row groups then.
