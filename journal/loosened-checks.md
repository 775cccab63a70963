# The checks that became looser between 0.3.0 and 0.4.0

A model that wrote none of those changes compared each with the later code, and tightened it or gave a reason. The verdicts are model-labelled. The runs had four cores of a machine whose load average was 50 to 110.

| Check | State |
| --- | --- |
| `HistoryChecker` | Tightened earlier. A blocked transaction must publish all its tables, and its files have no exemption (`rejectsABlockedTransactionThatIsNeverCompleted`) |
| `CatalogGateway` | Tightened. Requests that change only a marker get every replaced reply, and the completion of a blocked transaction loses one. As in 0.3.0, each request that publishes a table is exposed. The creation of a transit table still is not; see below |
| `ClusterClient` | Tightened. `TRANSACTION_RECOVERED` must name a job with undecided tables. The client's next job takes a released key, and must get a job of its own. A key that an unknown outcome keeps is repeated (`SubmitChecker`) |
| `TableObserver` | Tightened. A decision without a record, which is a `CLOSE`, is a stray file. An identity file may be only in the warehouse's directory or directly below it. The other objects of a decided transaction are permanent by design |
| `ProgressTimeoutTest` | Not reviewed here, because its product rule is a bug of its own |
| `ConsistencyChecker` | As strict. Within an output it still compares by task. Across outputs a task is its partition unless that is split, and the parts' values add up to the partition's. So only the position of a split may differ, which changes no row. `eachRemovedProtectionIsDetected` shows that it still fails |
| `StandaloneTest`, `KilledTransactionContract` | As strict: the same crash points and assertions. A hang fails after 60 s, and the former 120 s for all points asserted a speed. The number of points had lost its bound, which is now 200. Crashes are simulated above the file system, so tmpfs hides nothing |
| `WorkerLossTest`, `RealisticWorkerLossTest` | Replaced. No run with a kill is repeated. The victim is the worker with the most salts on its disk. In the last stage it must have a running batch, and prefetching is off, so a rollback is certain and is asserted. Three further cases prefetch, and need a whole rollback or none |
| `StalledUploadTest` | Tightened. All uploads must still be open and unanswered after the last submit, so none was awaited. The 5 s per submit asserted a speed |
| `SlowServerTest` | Tightened to exactly one wave, which has eight slots and not four. That failed with nine batches: rounding left 4 of 320 tasks for a second wave. The last batch of a throttled stage now takes such a remainder |
| `JobLogTest` | As strict. No timeout or assertion changed, and the warm-up uses a cluster and directory of its own |
| The REST table differential | Tightened. Half of Spark's commits now precede Lineal's commit request, which [found a wrong result](bugs/commits/write-passed-a-foreign-alteration.md). Six sequences from seed 93001 now agree. Accepting a failure that Spark has on the earlier rows is right: it is the serial order in which Lineal runs first, and the rows are still compared |
| `RandomScheduleTest`, `ScenarioTest` | No seed or assertion was removed. Seeds 706019, 52095114 and 52993506 [fail without their fixes](independent-check.md#changed-fault-tests), so both bugs of the two idle seeds are covered. It is still **not shown** that each seed of `ScenarioTest` reaches its bug |
| `CatalogUpdateFaultTest` | As strict for what can hold. A namespace's request has no requirement, so repeating it could undo a later job. `DelayedCatalogRequestTest` asserts the code, the unchanged catalog, and that an outage before the request only delays it |
| `ExportPublisherTest`, `BackupTest` | `laterExportOfTheSameProcessWaitsForADelayedDeletion` tests the order. The backup commands of the reference run from its text again, on MinIO beside a cluster, and `GuideTest` runs those of the guide |
| Deleted expected failures | See the next table |
| `MinioServer` | It tries at most five ports |

`KilledRun` still starts a job again, at most ten times, if the stage has ended before the signal. No worker is killed in such a run, so no outcome decides it.

| Deleted expected failure | Its behavior is asserted by |
| --- | --- |
| Two reruns of an interrupted swap or move | `KilledTransactionContract`, at every write |
| Another file system in place of a mount | `VolumeGuardTest.otherDirectoryIsAnOutageOnlyOnAnotherFileSystem` |
| The cleanup of a job that is restored without its mount | `VolumeGuardTest.restoredDirectoryDoesNotNeedItsFormerMount`, for any request and not through a cleanup |
| An earlier release's first table with a `data_directory` | Nothing. Such a job is now planned again, and the probe of its parent no longer exists |
| A lost job's creation blocks another letter case | `RestCommitTest.creationOfALostJobDoesNotBlockAnotherLetterCase` |
| Two ambiguous CSV files | `FileInputTest`, which requires their refusal |

## Faults in the creation of a transit table

The gateway first handed over these requests too. In two of three completed runs, jobs succeeded with the right rows, and left 18 and 47 unreferenced metadata files. After two attempts at a creation, cleanup [keeps a job's metadata](bugs/cleanup/creation-applied-twice.md) on purpose, because another engine may have renamed the first. That is an open limit of P3. The harness got no exemption for it; `RestCreationTest` and `DelayedCatalogRequestTest` delay that request.
