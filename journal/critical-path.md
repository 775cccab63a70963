# The fixed costs of a job

## Problem

On 20 VMs with stores, the main job spent 0.6 s in planning and 0.8 s in its sample before the first scan started, and 0.5 s in a stage of six tasks.
None of this shrinks with more workers. The figures below come from a loaded machine, so they are counts of requests and times under a fixed latency.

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
