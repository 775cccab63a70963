# DDL in a job that commits at its end

## Problem

In a trial of 91 ordinary Spark statements, 0.3.0 refused all 11 `ALTER` statements and every `SHOW`, `DESCRIBE` and `USE`. Worse, four statements succeeded and did something else:

| Statement | 0.3.0 | Cause |
| --- | --- | --- |
| `CACHE TABLE gate AS SELECT assert_true(...)` | Skipped the assertion, and published | The parser made it a view |
| `INSERT INTO spark_catalog.db.t` | Created another table | A name was a dotted string |
| `DROP TABLE t; CREATE TABLE t` | Kept tags, history and properties | The parser made it `CREATE OR REPLACE` |
| `DROP VIEW IF EXISTS p.v` | Kept Spark's view | Only temporary views were searched |

The common cause was that the parser replaced a statement by a similar one that existed. Each statement now has its own record and handler. The search for the same kind found three more: `CACHE LAZY TABLE` computes all columns at its first read, `DROP ... IF EXISTS` skipped an unknown catalog, and a table that a script creates and drops must still be evaluated.

## Where DDL runs

| Option | For | Against | Verdict |
| --- | --- | --- | --- |
| During planning, as in Spark | Simple | `explain` and a repeated submit change tables. `DROP; CREATE ... AS` loses the table if the query fails | Rejected |
| One commit per statement, in the job | Spark's history | Several commits to one table in one transaction; readers see the intermediate tables | Rejected |
| Fold a table's statements into its one commit | Atomic; reuses the locks, conflicts and recovery of writes | Rows written before an `ALTER` must be converted | Chosen |

The planner applies each clause to metadata in memory with Iceberg's update classes. The plan carries only the result and the structure that it was derived from. Carrying the clauses and applying them at the commit would survive more concurrent changes, but could give a column another field id than the one in the files that the job has already written.

Views, namespaces and names are no table commits. They are a list that the leader applies after the last transaction. The list has one net change per view and namespace, and a rename is identified by the table's UUID, so it can be repeated from its start without log records. An empty object beside the last transaction then tells a rerun whose log is lost that the list was finished; without it, that rerun reported success for a view that was never created.

## DROP TABLE

| Problem | Options | Choice |
| --- | --- | --- |
| Order with concurrent commits | Delete at once; first commit a property | The property. `INSERT INTO archive TABLE t; DROP TABLE t` then conflicts with an append to `t` instead of losing it |
| Atomic `DROP; CREATE` | A new UUID; two renames; clear the table in one commit | Clear it. The REST specification forbids assigning a UUID again, and between two renames there is no table. New field ids make a write for the old table conflict |
| A delayed deletion of `v1.metadata.json` hits the next table | Keep the last version forever; never reuse a version number | The latter. With a kept version, Spark would see an empty table and could write to it |
| Files after `DROP; CREATE` | Delete at the commit; leave to expiry | Expiry, because running jobs may read them |

## Delayed requests to a REST catalog

`DELETE /tables/t` and a rename name a table, not its UUID. A test held one back until `t` was created again, and the catalog dropped the new table.

| Option | Verdict |
| --- | --- |
| Never repeat an unanswered request | One 503 fails the job, and the scheduler's rerun sends the second copy anyway |
| `Idempotency-Key` | Only newer catalogs honor it, and only for a stated time |
| Rename to a unique name, and keep the table there | Safe for any number of delayed requests, but `PURGE` would keep the files, and it cannot serve a rename |
| Rename into a temporary namespace, which is then dropped | Leaves nothing behind, but every `DROP TABLE` would need the permission to create namespaces |
| **Rename to a unique name, act there, and leave a placeholder if that rename had an unanswered copy** | Built. It also moves back a table that another writer replaced after the check |

The chosen design withstands any delay of one kind of request. A delayed second request of the same change can remove the placeholder; a delayed first one that arrives after that
would move a later table to the unique name, without deleting it.

## Unknown catalogs

`lake.db.t` is either a catalog's table or one in a nested namespace, and an `INSERT` creates missing tables. Requiring every namespace to exist would have broken each script that writes `db.t` into a new directory. Refusing only if `db.t` exists would still put the first `CREATE TABLE lake.db.t` where Spark does not look. So a new name of three parts needs its first part to exist, which breaks only the first creation of a nested namespace.

New REST names are in lower case. The catalog then decides between two spellings, which replaced the markers with a 10-minute lifetime and closed their two known issues.

## What failed

- A script that created a table and added a partition field produced two specs. A REST catalog gets only the last one and numbers it 0, so the manifests named a spec that did not exist. A directory hid this, because it stores the metadata as sent.
- A repeated view creation recognized itself by the job id in the version's summary. The reference server discards that summary on creation, which only the test that interrupts the last change showed. The id is now a property too.
- `ALTER; COMMIT; UPDATE` took the script's own schema change for another writer's, once `ALTER` no longer added a snapshot.
- The stored text of a view escaped `${`, but parameters were bound after the escapes were decoded.

## Comparison with Spark

`bin/table-differential --ddl` ran 40 sequences in a directory and 40 in a REST catalog, against Spark 4.1.4 with Iceberg 1.12.0. Both engines accepted 664 `ALTER` statements and refused 324. No rows differed. Two REST sequences differed in the text of `sort-order`, where Spark writes `truncate(c, 2)`; Lineal now does too.
