# The checks of release 0.4.1

They shared one machine of 32 cores with other tests, at load averages of 50 to 230. [The last histories](0.4.1-last-histories.md) and [the times](../performance-0.4.1.md) have their own entries.

| Check | Commit | Result |
| --- | --- | --- |
| The 168 reproductions of 0.4.0's bugs | `6b2623da` | All pass. One had first failed in its set-up, where Iceberg's writer could not create a directory |
| The 30 of them on tables that depend on timing, four more times | `58f300ec` | All pass |
| The 159 reproductions of earlier bugs | `6b2623da` | 152 pass. Six fail in their set-up, as on 0.4.0. So did `stress-6`, which passed at `41a5bbb2` |
| The 33 scripts of three new testers, and the first of a fourth | `41a5bbb2` | All pass. The trigger of one is stale; `NestedExportTest` has the case |
| 1,000,000 simulated schedules | `5322c41d` | [One failed](../bugs/recovery/task-was-blamed-for-a-mass-loss.md) |
| The same seeds | The scheduler of `d2e1fe46`, which is the release's | All pass |
| `bin/fault-test --maintenance --transfers`, on MinIO and a REST catalog | `31a3ee94` | 112 jobs, 136 faults, no violation |
| The main job on 8 million realistic clicks, with a worker's kill and a leader's kill or pause | `040881ec` or later | Verified, without a rollback |
| `bin/lineal demo` in a clone; the main job from that clone and from the archive, in another directory | The same | Verified |
| Random scripts against their statements: 40 seeds on a directory and a REST catalog, and 20 on MinIO | `040881ec` | One seed gave an empty script, so the generator was corrected. The others pass. The run on MinIO changed the fixture's warehouse by hand, and its exports were local |
| `StaleRequestSweepTest` at every fifth request; `RandomBackupTest` with a new seed | `040881ec` | Pass |
| Generated queries: pruning, plan variants, and against DuckDB | `31a3ee94` | 416 tests pass |
| `bin/pyspark-differential`: 150 programs, 300 cases of files and 200 self-joins | `31a3ee94` | No unexplained difference |

## Full test runs beside that load

Of five runs before the final commit, three passed. One had two stale expectations and [two races of the product](../bugs/tests/two-races-of-the-product-failed-tests.md), and one [a race of a test](../bugs/tests/crash-preceded-the-reply-to-a-submit.md). So further rare races are likely.

## Not run

No cluster of several machines ran after the last three changes of the scheduler: the wait for the last restores, the preemption of duplicates, and the backoff of an interrupted task. No tester ran dbt.
