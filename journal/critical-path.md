# The fixed costs of a job

## Problem

On 20 VMs with stores, the main job spent 0.6 s in planning and 0.8 s in its sample before the first scan started, and 0.5 s in a stage of six tasks.
None of this shrinks with more workers. The figures below come from a loaded machine, so they are counts of requests and times under a fixed latency.

## Round trips before the first scan

A trace of the requests behind `s3_proxy.py`, with a fixed latency of 50 ms, showed that planning the main job on four Iceberg tables made 36 in sequence.

| Requests | Sequential before | After | Change |
| --- | --- | --- | --- |
| The warehouse's listing | 5 | 1 | Once per planning |
| Versions, metadata and manifest list of each table | 14 | 3 | `TablePrefetcher` loads all tables at once |
| Footers for statistics | 4 | 1 | All tables are sampled at once, after the analysis |
| The outcome of the transaction that wrote the inputs | 8 | 2 | Once per transaction, not per table |
| The submission key, the log | 2 | 2 | |

The prefetcher guesses names from the script's text. A walk of the syntax tree would be exact, but needs a case for each statement, and the analyzer's rules for views.
A wrong guess wastes requests and changes no result. It misses quoted names, those after `USE`, the tables of stored views and REST catalogs, which load as before.

The sample of frequent keys had four tasks per slot, like any scan. Each wave waits for footers and then for chunks, so it now runs in one.
One worker of 4 cores, 1 million clicks, the second of two jobs on each build, at load averages of 40 to 90:

| Seconds | Before | After |
| --- | --- | --- |
| Submit | 2.19 | 0.77 |
| Sample | 0.84 | 0.51 |
| The first scan starts at | 2.99 | 1.22 |

The first row per order had 6 tasks for 20 slots, because the join below it was estimated far too low. Such a stage now gets a task for each 4 MiB that its producer reads, up to one per slot.
A first attempt applied the usual floor, a 32nd of the producer's input, and changed nothing.

## What remains

| Cost at 50 ms | Round trips | Why it stays |
| --- | --- | --- |
| Each stage in sequence, nine in the main job | 1 to 2 | Its seal waits for the log entry in flight, and then for its own |
| A one-row `INSERT`, 1.15 s | 20 | The commit has 11. The job's history is read after the reply, so that was a wrong candidate |

## TPC-H

Scale factor 3 on one warm worker of 4 cores, alternating with DuckDB on the same cores at load averages of 50 to 220; the better of two passes, all verified.
The geometric means were 0.87 s against 0.45, and 2.08 CPU s against 1.24.

| Part | Geometric mean |
| --- | --- |
| Tasks, of which zstd is about 45% | 1.55 CPU s |
| The coordinator, the JIT compilers and the transfers | 0.5 CPU s |
| Planning; the commit | 0.05 s; 0.05 s |

The tasks alone take 1.24 times DuckDB's CPU time, so no cut of the fixed costs reaches the target of 1.2. Outside zstd no method has more than 5%.
The worst plan is query 18: it shuffles all of `lineitem` for a join with 179 rows, because `HAVING` is estimated to keep a tenth. Only a decision at run time would fix that.
