# The final check of the promises

A model that wrote none of the code recorded client histories under faults before release 0.4.0, with the rules of [the earlier check](independent-check.md). All verdicts are model-labelled.
The runs had four cores of a machine whose load average was 15 to 160.

## Added rules

| Subject | Workload | Rule for the history |
| --- | --- | --- |
| Pools | Each job picks one of four: the default, a minimum share, a weight, or a timeout of 5 s | Only the last gives `TIME_LIMIT_EXCEEDED`, never early, and not over 5 s late without a fault |
| Branches | Branch writes and deletions, tags, audits that pass or fail, `fast_forward`, `set_current_snapshot`, compaction and expiry | After each job every reference has a model's rows; after a failure none has changed |
| Exports | One random draw goes to a directory and a table in one transaction | Both have the same draw. A concurrent reader sees one job's complete rows, and never goes back |
| Appends to a directory | Two clients append and overwrite partitions | Each read with `_SUCCESS` equals a replay of the successful jobs |
| Python functions | PySpark passes the input through functions of rows, columns, partitions and groups, or draws the salts in one | DuckDB's rows, and one attempt tag |
| Conflicts by partition | `UPDATE`, `DELETE` and counts that read one partition, beside writers of the others | The replay of the commits in DuckDB gives each snapshot |

New faults kill a worker's Python processes, and kill or pause the leader as soon as a publication has removed `_SUCCESS`.
To show that the checker can fail, 12 single changes were made to a recorded history, such as a second tag, a lost row, a repeated append and an early timeout. Each was reported.

## Runs

Two coordinators and three workers served HTTP, command-line and PySpark clients.

| Run | Catalog, store | Jobs | Faults | Result |
| --- | --- | --- | --- | --- |
| 1 | Directory, files | 75 | 9 | No violation |
| 2 | Directory, files | 431 | 48 | One key had two jobs |
| 3 | REST, MinIO | 86 | 45 | A job that no client knew |
| 4 | REST, files | 256 | 20 | No violation |
| 5, after the fix of resends | Directory, MinIO | 227 | 18 | No violation |
| 6, each fault held until its jobs ended | Directory, files | 409 | 8 | No violation |
| 7, with appends | Directory, files | 317 | 17 | No violation |
| 8, with appends | Directory, MinIO | 156 | 22 | No violation |
| 9, after the last scheduler changes | REST, files | 306 | 19 | No violation |

Five further reports were the checker's own errors. It took an export and its table for two transactions, and ordered an export by its job's end instead of its commit.
It expected a failed `DROP TABLE` to change nothing, although the error listed its commit, and charged a pool's timeout of a client's next query to the job before it. It also took a PySpark client that waited 76 s for a stalled job: the job had ended after 25 s, and the delay fits PySpark's retry intervals.

| Other check | Result |
| --- | --- |
| `bin/fault-test --standalone`, in a directory and with a REST catalog | 70 jobs, 57 faults, no violation |
| `bin/fault-test --rest-catalog --seed 91277` with three commit faults, after the fix below | 56 jobs, 93 faults, no violation |
| `bin/fault-test --store minio --maintenance` | 21 jobs, 51 faults, no violation |
| New simulator seeds, half of them with pools | 1 of 12,000 failed. In seed 2077105608 a pool's timeout was reported with a shorter wall time, because two leaders' clocks differed. After [the fix](burst-cost.md), the 6,000 with pools pass |
| Random scripts with up to 3,000 partitions, after the grouped decoding of small partitions; some on heaps of 200 MiB | 561 scripts equal DuckDB; 7 more were refused for the generator's duplicate column name |
| Partition directories of 19 unusual values, such as `..`, `a/b` and a line break, in three formats | Read back unchanged. A value over 255 bytes fails only at publication on a file store, and blocks later appends until the staging table is deleted |

## The repeat on the final code

| Commit | Recorded histories | `bin/fault-test`, in a directory and with a REST catalog | Violations |
| --- | --- | --- | --- |
| `f46e7a3e` | 417 jobs and 53 faults: a directory on files, and REST on MinIO | 59 jobs, 76 faults | 0 |
| `e707eff2`, after three further changes | 248 jobs and 26 faults: a directory on files | 33 jobs, 83 faults | 0 |

Each run had a new seed.

## P5

Ten one-core workers ran the main job on 4 million realistic clicks, with default settings and a new leader for each fault. One worker was lost and replaced, which is far above 5% per 10 minutes. DuckDB checked each output.

| Fault | Time | Over the best failure-free time, 8.0 s |
| --- | --- | --- |
| SIGKILL at 30% | 8.5 s | 1.06 |
| SIGSTOP at 40% | 9.9 s | 1.23 |
| SIGKILL at 60% | 9.0 s | 1.12 |
| SIGSTOP at 75% | 11.7 s | 1.46 |

Each is one run, without a rollback. The workers shared four cores, so the figures show detection and repair, but no lost capacity.
A first series gave factors below 1 and was discarded: its baseline was a cold leader's first job, and two of its faults came at about the job's end.

## Finds

| Find | Kind | Outcome |
| --- | --- | --- |
| [A resent submit ran a cancelled job again](bugs/coordinator/resend-reruns-a-cancelled-job.md) | A table could be published after a reported failure | Fixed |
| [Failovers restarted the timeout of a rejected commit](bugs/commits/failovers-restart-a-commit-timeout.md) | A job without an end | Fixed. With a leader's kill every 12 s it ends after 21 s; before, it still ran after 76 s |
| [A write probe failed on its own directory](bugs/coordinator/probe-creates-a-mount-point.md) | A missed takeover | Fixed |

## Promises that differ from 0.3.0

The rules for checkpoints, slow workers, notices and conflicts have new mechanisms and are as strong. These are literally weaker, each by a decision:

| 0.3.0 | Now | Reason |
| --- | --- | --- |
| A free slot goes to the job with the fewest running batches | Only within the small jobs, and within the large ones | Fifty small queries slowed the main job 8 times ([pools](pools.md)) |
| A repeated key returns the first job in any state | A job that published nothing runs again | A scheduled run keeps one key for all tries |
| `NO_PROGRESS` counts across every failover | Each leader counts from zero, until five terms have stalled | The exact count failed jobs early |
| `table expire` leaves every `vN.metadata.json` | It empties all but the last six | They grew quadratically |
| No option skips malformed rows | `mode` does, and counts them | One truncated line failed the night |

## Changed tests

The verdicts come from the diffs, except where a run is named.

| Test | Verdict |
| --- | --- |
| `InheritedStallTest`, replaced by `ProgressTimeoutTest` | Looser with the rule above: a repair may restart at five failovers instead of one. Repeated steps still end a job, and no case accepts an early failure |
| `ManualCluster` | The same answers in the new commit protocol |
| `TcpProxy` | Only moved |
| `accepted.txt` | Each addition names functions that 0.3.0 lacks |
| `FaultTest` of `test_python.py` | A registered function had replaced the worker kill of a DataFrame's function. Both now run |
| `FaultTest` of `test_cache.py` | Runs showed that its last kill caused no recomputation, because the stage had a checkpoint. That write now has none, and each kill must lose needed output |
| `StandaloneTest`, `KilledTransactionContract` | The same crash points and assertions, and one more. The timeout applies to each point instead of their sum |
| `ExportPublisherTest` | Stricter: it now pauses directly before the exchange |
| The simulator's `ConsistencyChecker` | Two outputs are compared by partition instead of by task, since a restored log may split one elsewhere. Within one output it is unchanged, and different rows still differ |
| The harness's `HistoryChecker` | It accepts `TRANSACTION_BLOCKED` only after a delayed commit to one of the job's remaining tables, and its files only until the next job on them. In a run with two such jobs, that job published both tables of each; the harness does not assert this |
| `ScaleTest`, `JobLogTest`, `WebUiFailoverTest`, `BackupTest` | As strict, or stricter |
| `RestCreationTest` | Stricter for Lineal's own drops, since `OUTCOME_UNKNOWN` no longer excuses a restored table. Another engine's drop can be undone, as before; the job now reports success, and it is a known issue |

Not covered: P5 with lost capacity, which the [cluster runs](400-workers.md) measure; the direct reads' limit on real processes, which needs over 16 slots; a catalog without renames under load; and a catalog that restarts.

## Promises whose mechanism changed since 0.3.0, with their new wording
Compared by the manual's diff from `a5b90ab4`, the code and recorded histories. Model-labelled.

### As strong or stronger
| Id | New wording |
| --- | --- |
| C21 | `checkpoint=auto` copies the nondeterministic stages of a job of 64 MiB or more on several workers, of any job on 20 or more workers, after a rollback, or if expected rollbacks take over 0.1 s; the narrow stages of such a large job of 2 s or more; all stages after a damaged segment, an unreachable worker or repeated recomputation; and any other stage when expected outages x delay per outage exceed the copy's cost (a new cluster assumes 5% of workers per 10 minutes). A `CHECKPOINT` event gives the reason, and for the last rule the three figures. |
| C23 | With `checkpoint=auto` and `checkpoint.target=auto`, peers take the copies that a slow store cannot (`SLOW_STORE`). Only the store is used for a narrow stage, for a nondeterministic stage whose upload takes under a quarter of the job's time or that runs within an hour of an outage of a tenth of the workers, after a rollback, after a stage recomputed more tasks than it has, and with `rollback.limit=0`. The limit is unchanged. |
| C25 | A slow worker gets less work, its delayed batches are divided or duplicated (`SPECULATION`) and its segments are read from copies or recomputed (`WORKER_SLOW`); slowness alone causes no rollback, and a uniformly slow cluster starts no alternative. Where waits for one server of the store explain half of a delay, one duplicate first tests whether the worker's link or the server is slow; a slow server, or a store that throttles several workers, causes no further duplicates. |
| Q18 | No modifier or clause is ignored unless Spark ignores it too. `CACHE TABLE` is evaluated (`LAZY`: if a statement reads it). The CLI prints a notice for each `SET`, `UNCACHE`, `REFRESH`, hint and write property without effect. The limit is unchanged. |
| T16 | Commits to one table are serializable: a write that lost a race is rebased, or fails with `COMMIT_CONFLICT` and changes nothing if the winner added or removed a file that the job's scan does not prune, or changed the schema, the partitioning or a reference that the job read. The writes up to a `COMMIT` are one transaction. Limits: only written tables are checked; a table can opt out for row-level statements with all three `write.*.isolation-level=snapshot`. |
| T17 | A commit during a `DELETE`, `UPDATE` or `MERGE` fails it with `COMMIT_CONFLICT` if it adds or removes a file that the statement's filter does not prune. Otherwise both commit, with the rows of the serial order. |
| C4, L8 | The tables of a transaction are all published or none; another engine can see some before the others. |
| C36 | A commit is a logged start, a record, one put-if-absent decision and one conditional commit per table, applied at most once. |
| K17 | Unchanged. With a user's key it had become weaker (a late resend reran a failed or cancelled job); fixed. |

### Literally weaker, each by a design decision
| Id | New wording |
| --- | --- |
| C32 | Without pools: while jobs are within a factor of 8 in work, a free slot goes to the job with the fewest running batches. Otherwise the small and the large jobs each get half of the slots and whatever the others leave idle, and that rule applies within each group. A job that has missed two turns of every job on every slot goes first. Repairs, stages under 8 MiB and small jobs below their share do not wait for a slot (up to half as many as slots per worker). **Weaker for two or more small jobs beside one large job.** |
| K11, K12 | A repeated submit with the same key returns the first job, unless that has failed or was cancelled without publishing a table; then it runs again, except with the first job's `submit_id`. |
| T23 | `table expire` deletes no `vN.metadata.json`, but empties all except the current one and the 5 before it. |
| F6 | No option skips malformed rows except `mode`, which counts them. |
| T21 | The consistency record lists the added manifests with checksums; each data file's CRC32C is in its name. `verify` checks as much as before. |
| S1, S9 | `/ui/role` also answers without a token, and the UI may request it from the other coordinators. |

C19 has the wording of `ac5a70b3` again (each leader counts from its takeover, and terms add up after five stalled ones). 0.3.0 carried the time over at every failover, so `NO_PROGRESS` can now come later than there, never sooner.
