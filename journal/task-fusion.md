# Task fusion

## Problem

With 60,000 partitions, 26 million clicks give 420 rows per task in the stage that finds exceptions, and 17 to 80 in the joins. A task cost 30 to 230 µs, most of it per page and per operator.
The reader has the same problem with many producers: on a heap of 128 MiB the scan wrote about 250 runs, each with under 2 rows per partition, and that stage took 35.7 CPU s, against about 7 with default settings.
A cluster of 400 workers has thousands of runs.

## Designs

| Design | Verdict |
| --- | --- |
| Use fewer partitions than the setting says | Not built. An explicit value is exact, and a job's skew and repairs are handled by task |
| One fingerprint for a group of tasks | Not built. A repair or a divided straggler has other boundaries than the original batch |
| Recompute each output row's task from its key | Not built. Spread rows and projections lose the key |
| **A column with the task's index, among the keys of every operator** | Built. It is a rewrite of the plan on the worker, and no operator knows of it |

Each batch decides for itself, from the bytes and runs that it has fetched. Both forms of a broadcast join share one table, since a second one could exceed the budget.
