# Recheck of consistent reads, late requests, creations and write skew

A model tester, who wrote none of these fixes, tried to break them on the real programs.

## What ran

| Run | Result |
| --- | --- |
| Recorded histories of 180 s under faults: a REST catalog (224 jobs, 30 faults) and MinIO (33 jobs, 29 faults) | No violation. The machine was overloaded, so they had only 4 and 2 recorded reads |
| One lost or late request at each position of 13 DDL scripts, 711 cases | No violation |
| Each REST request held beyond a cancellation, and beyond a failover, 51 cases each | No violation |
| 120 random scripts of table and view DDL, in a directory and in a REST catalog, on 0.4.0 and on this release | Equal states and outcomes |
| Six concurrent transactions that create random subsets of four tables: 120 in a directory, 120 in a REST catalog, and 60 with a leader kill per round | All succeeded, with the expected rows |
| 20 overlapping pairs of jobs with a cycle of tables, in both orders | The first two finds and the last |

## Finds

| Find | Class | State |
| --- | --- | --- |
| [Serializable pairs were refused as write skew](../bugs/commits/write-skew.md), among them a nightly job beside an ingest with a common log of runs | Regression | Fixed |
| Write skew between two branches committed | WRONG | Fixed |
| [A commit hid another engine's table that had no hint](../bugs/commits/table-without-hint-vanishes.md); shown by a test, not on the real programs | LOSS, rare | Fixed |
| [A view and a table of one name both committed](../bugs/commits/catalog-change-applied-again.md), which was known | WRONG | Fixed |
| A `DROP TABLE` whose audit reads the target of a concurrent job that reads the dropped table | WRONG | Open, and a known issue |

The repeated change of a dead leader, and the read-only token of R57, stay open and now have expected-failure tests.
The state that a reader settles for after eight loads [weakens no promise](../consistent-reads.md#progress).

## Changed fault tests

| Test | Verdict |
| --- | --- |
| `CatalogUpdateFaultTest` | As strict. The count is still exact, and is 17 only for the five faults that hit a table's move from its own name |
| `HistoryChecker` | Stricter. The files of a blocked transaction are no longer exempt, and a partly published one must complete |
| `CommitFaultInjector` | As strict. Its added query is the "next job" of the promise, and runs after the delayed request. Its error body gains the `type` that the specification requires |
| `FaultHarnessTest` | Stricter, by one more workload |
| `CatalogFixture.runAroundAction` | As strict. An action during the planning would now only cause a second planning, and so no longer test the commit. The fixture still fails if the action has not run |
| `RestCommitTest`, the count of deleted files | As strict. It is still exact, and includes the new record of the request |
| `RestCommitTest`, the creation that applies twice | Weaker: it had lost the variant with the catalog's metadata files. Both variants now run, and pass |

## Leads

- A query of a missing REST table sends a staged creation. A catalog that ignores `stage-create` might create the table.
- A `DROP TABLE` and creation in one commit removes `lineal.last-transaction`, so after eight rounds a table could show one key before and after a transaction.
- The guard against write skew takes all scans of a script for each of its commit groups, so a later group can fail for a read of an earlier one.
