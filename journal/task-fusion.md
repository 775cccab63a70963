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

## Measurements

8 million realistic clicks in 18,462 partitions, which is as many rows per task as 26 million in 60,000. Two builds ran simultaneously on a loaded machine, each with two workers of one core; task CPU s, medians of the second and third job.
The new build also had the short digest, and was being profiled: its last stage, which neither change speeds up, took 1.11 times as long.

| Stage | Before | Fused |
| --- | --- | --- |
| Find exceptions | 4.27 | 3.20 |
| As-of join | 1.06 | 0.77 |
| Top 1 per order | 0.57 | 0.43 |
| Aggregation and outer join | 1.02 | 0.68 |

The limits of 128 KiB per task and 1 MiB per group are reasoned, not tuned.
