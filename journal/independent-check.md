# An independent check of the transactions and the plan with exception rows

A model that wrote none of this code listed the promises, recorded client histories under faults, and checked them. All verdicts are model-labelled.
The runs had four cores of a machine whose load average was 60 to 215, so they say nothing about speed, and **P5 was not measured**.

## Promises and rules

| Promise | Rule for the history |
| --- | --- |
| P1 | All attempt tags of a job agree, across its tables and its query's result |
| P2 | Each snapshot and result has DuckDB's row count and checksum |
| P3 | A snapshot has one job's rows; no read goes back; no file of an ended job stays for 10 minutes, and no committed one disappears |
| P4 | The status lists exactly the job's snapshots, and never changes after the end. A recorded fault, cancellation or overlapping commit explains each error |
| Commits are serializable | A replay of a shared table's commits in DuckDB gives each snapshot |
| Transactions | A job publishes whole groups, and at most one more after a confirmed cancellation |
| Submission keys | Concurrent and later submits of one key get one job |
| Exit codes | The command exits with 0 if and only if its job succeeded, unless a signal ended its output |
| Spark Connect | An action is at most one job, and raises if and only if it did not succeed. Views and properties survive a failover, and a resumed result is complete |
| DDL | After each create, append, rename or drop, the catalog equals a model; after a failure it is unchanged |

## Histories

Two coordinators and three workers ran in their own network namespace. HTTP, command-line and PySpark clients ran concurrently; PySpark went through a load balancer.
A reader without Lineal's code read each snapshot. Of the 60,000 realistic clicks, 16 differed from another only in the URL, so each speculation was refuted.
Two threads killed, paused and partitioned processes, damaged files, and made the catalog's gateway refuse, drop or delay requests. Some leaders were stopped inside a request to the catalog.

| Run | Catalog, store | Jobs | Faults | Scripts with a transaction of several tables | Jobs with a refutation and a lost worker or leader | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | REST, files | 263 | 39 | 55 | 7 | 0 |
| 2 | REST, MinIO | 196 | 67 | 40 | 4 | 0 |
| 3 | Directory, files | 394 | 79 | 62 | 15 | 0 |
| 4, after the fixes below | REST, MinIO | 224 | 70 | 43 | 9 | 0 |
| 5, after them too | Directory, files | 415 | 39 | 59 | 13 | 0 |

The checker first reported violations in runs 1 and 3 that were its own. Two reference queries left a tie or the order of NULL open; their corrected forms ran from run 2 on.
It also took the workers' lock files for stray files, PySpark's view queries for unknown jobs, and a cancelled job's last transaction or DDL for a further commit.

Ten further transactions were blocked by a PyIceberg commit between two of their tables, six of them across a leader's kill. `transaction force` and `abandon` ran alone, at once, killed and with a delayed request. The tables always matched the printed outcome.

## Random scripts

About 890 scripts from 73 query shapes ran on a cluster and in DuckDB, with plain, partitioned and sorted writes. Their inputs had 19 formats of identifiers, mixed across files, with up to 30% of the values changed in one character, in length or in letter case.
Near duplicates differed by NULL against empty text, swapped columns, swapped rows or a moved boundary. About 280 scripts used exception rows, hardly any of them for a table with a sort order, and 128 were refuted. No row differed.

The bugs came from reading the code for premises that the new plan breaks, not from random inputs: the generator had no delete files, and no expression that fails on a wrong count.

## Finds

| Find | Kind | Outcome |
| --- | --- | --- |
| [Exception rows restored deleted rows](bugs/tables/exception-rows-restore-deleted-rows.md) | Wrong result | Fixed |
| [A former leader repeated a rename](bugs/commits/former-leader-repeats-a-rename.md) | Lost change | Fixed |
| [A speculative attempt caused a data error](bugs/sql/data-error-of-a-speculative-attempt.md) | False failure | Fixed |
| `transaction force` exited with 0 after a concurrent `abandon`, and conversely | False success | Both now exit with 1 |
| The batches of a single throttled worker got no alternative | A weaker promise on slow workers | They get a probe until a second worker is throttled. A saturated server still gets one probe at a time, which delays the relief from a slow link by that probe |

## Changed fault tests

| Test | Verdict |
| --- | --- |
| `JobLifecycleTest` | One timeout was allowed 5 s instead of 1 s. It passes with 1 s, which is restored |
| `RandomScheduleTest` | With their fixes removed, seed 706019 fails, and 52163367 no longer does, with or without the refuted speculations of `RandomPlans`. Seeds 52095114 and 52993506 do, and were added. Seed 2345209 passes without its fix, as it did in 0.3.0 |
| `TransactionSimulationTest` | None of 43,000 schedules passed another transaction's marker. With the new table first in the order, 127 of 29,700 did, without a violation; that variant was added |
| `SlowServerTest` | The bound of 4 batches became "under half of the unthrottled count". The counts are 9 and 26, so the test shows larger batches, but not one wave |
| `DirectoryCommitTest`, `ForeignEngineTest`, `RollbackTest`, `JobRetentionTest` | Assertions changed with the protocol. The removed tests of mounts are in `VanishingMountTest`, and those of the progress timeout in `ProgressTimeoutTest`; others tested intents, which no longer exist |
| `CatalogUpdateFaultTest`, `CommitFaultTest`, `HttpApiTest`, `MountOutageTest`, `NamedFailureTest` | As strict. Each asserts its trigger, by a request count, a latch or an error code |

## Not covered

P5; standalone runs; branches, procedures and exports under faults; deletion vectors; and a catalog that restarts.

## A second review

Another model that wrote none of this code reviewed the later commit changes, the remaining changed tests and the testers' own fixes.

| Find | Kind | Outcome |
| --- | --- | --- |
| [A delayed request restored a view](bugs/commits/delayed-request-restores-a-view.md), its earlier definition, or a namespace | Wrong result | Fixed. A namespace's change is sent at most once |
| [A delayed request restored a dropped table](bugs/commits/delayed-request-restores-a-table.md) | Wrong result | Fixed |
| [Cleanup broke a table whose creation had applied twice](bugs/cleanup/creation-applied-twice.md) | Lost table | Fixed |

For an existing table, reading found no order of renames, drops, branches, expiry and failovers in which the adoption of a delayed commit deletes a referenced file: the marker names the table's UUID, and only one request can take its sequence number.

The fence of a non-atomic export held in 145 runs of `RandomExportTest`, with six publishers each: 100 in memory, 34 on files with the exchange disabled by a temporary edit, and 11 on MinIO.
Those runs were weak: with the revocation removed, 10 in memory still passed, because outside S3 the deletion of the old files also removes the pending ones. With more faults in the completions, the test fails on MinIO without the revocation, and 23 runs pass with it.
In 867 races of an upload's completion with its abort on MinIO, the abort won 80 times, and no object appeared after an abort had returned.

The following verdicts come from the diffs and the code. No fix was removed to see its test fail.

| Test | Verdict |
| --- | --- |
| `CommitGroupTest` | As strict for the new protocol. The failover and the waiter's timeout, which earlier edits had dropped, are back with their former assertions |
| `ScenarioTest` | The same seeds and assertions, no longer expected to fail. The simulator has changed since, so it is not shown that they still reach their bugs |
| `ProgressTimeoutTest` | Each case builds its trigger directly. It bounds the timeout per leader, as documented, and no longer across leaders |
| `CatalogGateway` | As strict. A request has only its own job's changed marker, so the job id is right. It now hands over a new table's rename |
| The harness's `Warehouse` | Only another way to open the same table |
| `TableObserver` | Looser by the small objects that the protocol keeps: identity files, creation markers and decided transactions. That includes a `CLOSE` decision, whose deletion the harness therefore does not check. The match of a consistency record is now exact |
| Spark's expectation files | Each removed refusal is a new feature, and each added pattern names its functions. `levenshtein` with a NULL threshold is an excused difference that the manual lacks |
| `ThousandWorkersTest` | As strict. It skips the same messages, by their decompressed start |
| `ExportPublisherTest` | The tests of delayed writes are stricter than the known issue that they replace, because the sender is killed afterwards. The order of one process's exports has lost its test |

| A tester's fix | Verdict |
| --- | --- |
| Delete files in the lookup of exception rows | Right, and skipping them is now the explicit case |
| A rollback before a speculation's data error | Right. It happens once per stage, so a real error still fails the job |
| The leadership check before a rename | Right for renames, but not enough for views, namespaces and new tables; see above |
| The exit code of `transaction force` and `abandon` | Right |
| A probe for the only throttled worker | Right. It adds at most one execution per server |
| Reports of all damaged checkpoints; an owner that dropped its input | Right. Both change only the order or the worker of a retry |
| Relay timeouts relative to other peers | No effect on results. If over three quarters of the peers are silent, none counts as late until the leader or the connection gives it up |

## A third review

A model that wrote none of this code checked transit names, the DataFrame cache, named tokens, redaction, the short digest, task fusion and the changes to recovery, on real processes. All runs shared three cores of a loaded machine.

| Find | Kind | Outcome |
| --- | --- | --- |
| An equal `randomSplit` after the session's `INSERT` returned 100 of 200 rows | Wrong result | [Fixed](spark-connect-cache.md#randomsplit) |
| A write whose client had disconnected left a cached table stale | Wrong result | [Fixed](spark-connect-cache.md#invalidation) |
| After a 503 for a namespace that a submit creates, its key gets `OUTCOME_UNKNOWN` for as long as the namespace is missing, although no job exists | Unclear error | The message now says so, and names the namespace and the remedy |

The at-most-once rule for namespaces weakens no released promise, because 0.3.0 has no namespace statements. That for a catalog without renames does cost availability: a kill between the record of a creation and its arrival now needs an operator, as the manual says.

| Subject | Check | Result |
| --- | --- | --- |
| New REST tables | A standalone run with two new tables and an existing one was killed at its changing requests, which applied at once or after a later `DROP TABLE` | 15 kills: all tables or none, and no table came back |
| The same without renames | 10 kills | All or none after 8. The two delayed creations blocked the transaction |
| Competing creators | Three jobs created or appended to three tables in different orders, while 12% of the changing requests failed or lost their reply | 10 rounds: each table had exactly the rows of the successful jobs, and no transit table remained |
| Cache keys | 37 cached DataFrames, 11 of them with a Python function whose pickle changed between actions | Each kept its rows |
| Cache under faults | Random Python functions, with a worker, the leader or both killed during the fill, and again before later reads and between the parts of a split | The same rows; splits were disjoint and complete |
| The role `read` | 24 spellings of paths in three positions, 54 statements, jars, another token's jobs, and Connect's caches and functions | No foreign row, changed file or cancelled job. The UI was not driven; it uses the same routes |
| Redaction | 22 scripts with the setting and with `job redact`, then a search of all files, also inside zstd, gzip and base64 | Only the process log's lines from before a `job redact` had a value, as documented |
| The short digest | 106 scripts with a `DuplicateCheck` on a build whose digest had 0, 4 or 8 bits. Near duplicates differed in one column, in NULL, in letter case or in the sign of zero | 70 speculations were refuted, and every table equalled DuckDB's |
| Task fusion and the other rules | 284 further scripts with up to 3,000 partitions, half of them on that build; `DifferentialTest` and `EnrichmentDifferentialTest` from seed 911000 | Equal to DuckDB |
| History under faults | 108 jobs and 49 faults with a REST catalog; 235 jobs and 71 faults in three runs on MinIO, the last two with the prefetching of manifests and lookups. About a third of the jobs other than DDL had `shuffle.relay_threshold=512k` | No violation |
| An idle cluster | The leader was paused twice and killed once | Takeovers in 1.4 to 2.2 s. The resumed leader answered 503 |

`bin/fault-test --rest-catalog --seed 91277` with three commit faults **did not complete**. A job whose commit the gateway rejected ended after 242 s, and the harness allows 180 s.
The 20 s timeout of a rejected commit starts again with each leader. That job had seven failovers, with up to a minute between two, because other clusters ran on the same cores. It ended with the expected `OUTCOME_UNKNOWN`. The other 14 jobs succeeded, and the recorded history has no violation apart from that job, whose fault the aborted run did not record, and the missing last scan.
To test that explanation, the same command ran on a later build, for 3 minutes instead of 3.5 and with no other cluster of this review: 40 jobs, 70 faults, all three commit faults and no violation.

| Changed test | Verdict |
| --- | --- |
| `CatalogTokenTest` | It denied only the creation of the transit table, and no longer the request that publishes. All cases but one now deny the rename, and pass |
| `StandaloneRunTest` | It too stops at the transit table, and asserts that with a latch. `RestCreationTest` covers a kill at the rename |
| `RandomScheduleTest` | The seed of a fixed known issue had been removed. It passes, and is back |
| `CatalogUpdateFaultTest` | As strict for 14 changes, with an exact request count. The drop of the namespace now expects `OUTCOME_UNKNOWN` in `DelayedCatalogRequestTest` |
| `RestCommitTest` | The winner of a delayed creation changed with the protocol. The cleanup case is stricter: the row must appear once |
| `CatalogGateway` | It hands over the rename, which is the commit. It cannot delay the creation of a transit table; `RestCreationTest` does |
| `RealisticWorkerLossTest` | It repeats a run only if the kill lost no needed salts, checks every run's output, and fails if no run reaches the trigger |
| `ExportPublisherTest` | Stricter: each case asserts its kill. The remaining known issue is a missing `_SUCCESS` |
| `FaultTest` of `test_cache.py` | It asserts that the job runs at each fault, but not that the kill loses needed output. The runs above had rollbacks |
| `FencedLogScheduleTest`, the simulator | They run a snapshot's deletion at once, so neither overlaps it with the same leader's appends. By the code, it deletes only covered entries and temporary files, whose writer starts again |
| `WorkerTest`, `SlotSharingTest`, `PartitionPrefetchTest`, `IdleClusterTest`, `AwaitedRepairTest` | As strict, by their diffs |
| `StalledUploadTest` | Looser: 50 s for all submits instead of 5 s for each. It still detects the wait for the 60 s timeout, and now asserts that all uploads were sent |

Not covered: P5, pools under faults, new simulator seeds, the last two changes to repairs and checkpoint reads, and any catalog but Iceberg's reference server.

## The idle mode and the HTTP server

A model that wrote neither reviewed them. The verdicts on tests come from the diffs and the code.

| Find | Kind | Outcome |
| --- | --- | --- |
| An idle leader that could not write was replaced up to 9 s later than promised | A weaker promise | [Fixed](idle-cluster.md#the-time-until-a-takeover) |
| A copy of the state took an idle original for stopped after 5 s, because its heartbeats are 8 s apart. It could then resume the original's jobs, or delete their results | A weaker protection; found by reading | Fixed. The heartbeat says that its leader is quiet, and the copy then waits 13 s |
| After a partition, the standby counted a poll that preceded the leader's first frequent heartbeat | Half the margin against a needless takeover | Fixed. `IdleClusterTest` now partitions two idle coordinators |

No fault was found in the lease, in a standby that joins or leaves, in the rule on worker counts, or in the 15 s by which other clusters judge a transaction's owner.

| Test | Verdict |
| --- | --- |
| `BackupTest` | Each former case has a counterpart for the command, and the restore during jobs no longer needs a repair of the version hint. A directory that vanishes replaces the failing `find`. Two failure cases check the message and no longer the exit code, and the manual's commands are no longer run from its text |
| `JettyServerTest` | The former test checked the replacement of a server whose only dispatcher thread was blocked, which no longer exists. `StalledUploadTest` covers the effect, and the new cases add deadlines and errors |
| `StalledUploadTest` | The same workload, no longer expected to fail. Its limit of 5 s per submit then failed on a loaded machine, although the bug holds a submit for 60 s. The reviewer replaced it by 50 s from the first upload, and the test now waits until every upload has been sent. The verdict on that change is above |
| `SecurityTest` | As strict. Jetty refuses a request without `Host`, so the helper adds a valid one, and only the token can cause the expected 401 |
| `HttpApiTest` | Stricter: a further malformed request and three metrics. The pattern of a metric's line admits only the new labels |
