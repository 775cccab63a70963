# Recheck of fallback plans, sort samples, spare tasks and postponed casts

By a model tester who wrote none of the changes, on `c0d944f3`, with clusters of 1 to 3 local workers on 4 cores of a loaded machine.
It found no wrong row, lost commit or hang. It confirmed [three remainders](../bugs/estimates/remainders-of-the-recheck.md), which are now known issues.

## What ran

| Area | Runs | Result |
| --- | --- | --- |
| Random queries, scripts and row-level changes beside 0.4.0 | At least 76 over underestimated views, 10 of them with a fallback | No difference. Of at least 140 earlier ones, without a fallback, 8 differed. Each had seeded draws, which may differ between releases, and which were then excluded |
| Membership tests with NULLs, seeded draws, row order, `MERGE`, `UPDATE`, `DELETE` | 58 beside a threshold of 1 GiB, 47 with a fallback | Equal, except two seeded updates of a table that was written anew, which changes its draws |
| Random views, `COMMIT`, `MERGE`, exports and sorts under a kill | 107 jobs, 92 with a fallback: 63 kills of a worker, 22 of the leader, 22 of both | All succeeded with the expected rows |
| Frequent sort keys and table partitions, with a worker killed in the last stage | 52 jobs of 3 million rows: 26 with skew splits, 33 with recomputation | Equal checksums |
| Backups before and after a fallback, restored whole or only `--state` | 4 | Each table had its rows once |
| Sort keys of many types, windows, limits, bitmaps, sketches, percentiles | About 130 queries beside 0.4.0, with up to 300 partitions; about 25 were refused by both | No difference |
| Casts before `QUALIFY` | 137 queries beside 0.4.0 | Only the remainders. Ties under a constant key follow the files' order, with or without a cast |
| 18 to 50 overwrites, with reads and commits between them | 8 scripts against a model; 6 more were refused, because they mix appends with overwrites | Equal |
| Spark Connect: joins, caches, `repartitionByRange`, orders, Python functions after subqueries | 35 checks; the client does not show whether a fallback ran | Passed |
| Files of exports and tables | 19 statements beside 0.4.0 | Two had more files: 2 for 1, and 96 for 79 where `ORDER BY` names the partition column |
| Disks of 200 MiB | 8 jobs, up to 4 at once | Only the oversized one failed, with `DISK_FULL` after 36 s |
| The five reproductions of these bugs | Once each | Passed |

Not tried: the web UI in a browser (its scripts look stages up by id), S3, REST catalogs, pauses and partitions.

## Costs

The attribution job has the plan of `806c4dd8` for 3 million realistic or simple clicks, also with 60,000 tasks and partitions. The table has medians of 21 alternating runs after 20 others, in milliseconds.

| Request | `806c4dd8` | `c0d944f3` |
| --- | --- | --- |
| Planning that job: realistic, simple | 60, 37 | 68, 39 |
| The same with 60,000 tasks | 49, 34 | 44, 34 |
| `ORDER BY` after a join with 60,000 clicks | 165 in 3 stages | 181 in 5 |
| `rank` without a partition after that join | 78 in 3 stages | 109 in 7 |
| `ORDER BY` after an `explode` of a small table | 26 in 1 stage | 51 in 4 |
| A grouping after that join; a filtered count | 99; 50 | 95; 49 |

## The simulator's checks

`LogModel` and `InvariantChecker` are as strict as before. Two checks were not, and are tightened; `FallbackScheduleTest` with 3,000 schedules and `RandomScheduleTest` then passed.

- `SimulatedClient` took the stages of a success from the leader's status and only counted them. It now requires each planned stage, or its fallback, once.
- `ConsistencyChecker` compared attempt tags by stage id, so rows of a random stage and of its fallback could both be published. It now compares them across both plans.

A scheduler that was changed to rerun a committed shared stage failed `FallbackScheduleTest`, but on invariant 8, so neither new check has been seen to fail.
