# Recheck of the catalog's fixes before 0.4.1

A model that wrote none of them checked the preconditions of catalog changes, the freed names of REST catalogs, and the write skew through views.
Clusters were separate processes with one worker. The REST catalog was Iceberg's reference server.

## Finds

| Find | State |
| --- | --- |
| [Overlapping jobs committed before the conflict of their view](../bugs/commits/backfills-committed-before-the-conflict-of-their-view.md) | Fixed within a leader: 0 of 112 jobs, after 4 of 56. A known issue between leaders |
| [Each creation restored the placeholders of all recent drops](../bugs/commits/recreated-table-restored-all-placeholders.md) | Fixed: 52 requests in round 41, after 211 |
| The second case of `queryReadsAViewAndItsTableAtOneInstant` passed without its fix | Replaced by one that fails unless the views' histories are compared |
| `ALTER TABLE t RENAME TO u; SELECT * FROM u` fails with `ACCESS_DENIED` if the token may not commit to `t` | Kept: that commit validates the read |

## What held

| Check | Result |
| --- | --- |
| `RandomScriptTest` and `RestRandomScriptTest`, 60 seeds each from 845000 | 120 passed |
| Random serial scripts of DDL, writes, exports and `COMMIT`, in mixed case | No conflict in 201 REST scripts, of which 18 were refused as unsupported, nor in 105 of a directory |
| 14 overlapping backfills that define one view equally, in 5 forms and both catalogs | All 280 succeeded |
| Readers of a view while one loop replaces it and another writes its table | All 227 succeeded, the slowest in 1.0 s |
| 8 clients swap tables, drop views and alter one namespace, and the leader is killed | All 56 jobs succeeded. The catalog refused all 72 copies of their renames, and kept each property |
| Spark's tables of versions 1 to 3, views and namespace, in mixed case | Read and renamed. Spark shows `lineal.freed.*`; Lineal's `DESCRIBE NAMESPACE` and a backup do not |
| A swap behind a gateway without view endpoints | Succeeded |
| A cluster and a standalone run that read and replace one view | A cycle was refused. Two overlaps without a cycle succeeded |
| `bin/fault-test --rest-catalog --maintenance`, with both fixes | 50 jobs, 25 faults, no violation |

## Changed tests

| Test | Result with its fix disabled |
| --- | --- |
| `CatalogConflictTest`, `RestCatalogConflictTest` | 21 of 23 cases failed. One of the others is replaced above, and a REST catalog itself refuses to alter a dropped namespace |
| `copyThatPrecedesThePlaceholderIsUndone`, `laterChangeDeletesOnlyExpiredPlaceholders` | Both failed |
| `singleFailureDoesNotOmitThePlaceholder` | Its cases for views failed once both the retry and the second fence were removed. It now checks the table's rows, which is stricter |
| `CatalogUpdateFaultTest` | Only read and run. It still fails each request but the last, and keeps its exact counts and its checks of rows and names |

## Not tried

Restores and restored logs, declared tables, tokens' access to transaction records, redaction, and catalogs that update a namespace's properties by replacing all of them.
