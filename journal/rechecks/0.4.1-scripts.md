# Recheck for 0.4.1: scripts and column identity

A model tester, who wrote none of the fixes, tried to break two rules: a script equals its statements in order, and columns keep their identity. Unless a test class is named, each case ran on separate processes.

| What ran | Result |
| --- | --- |
| `RandomScriptTest` and `RestRandomScriptTest`, seeds 770000 to 770149; `RandomScriptTest` with the stricter check below, seeds 880000 to 880039 | All passed |
| 109 scripts with partition overwrites, exports, renames, audit settings and procedures: on 0.4.0, on this build, and as separate jobs | No wrong result. The new refusals are below |
| 22 scripts that read a table and then remove or move its rows, each beside a concurrent `INSERT` | No row was lost: 21 failed with `COMMIT_CONFLICT`, and the tag of the other has the row |
| About 100 queries as views of Spark 4.1, most also as views of 0.4.0, read by both releases; a view over a replaced view | [One wrong result, and seven refused views of Spark](../bugs/sql/view-expression-names.md). Both are fixed |
| 23 histories of Spark's tables with imported files, dropped partition columns, delete files and staged snapshots | No wrong result. This build reads each table that 0.4.0 left as 0.4.0 does |

## Refusals of scripts that were right in 0.4.0

They stay, and each has an upgrade step.

- A write and an export or rename, then `COMMIT`, then any query, even `SHOW TABLES`. The likeliest are a load that ends with a count, and a swap followed by `COMMIT; DROP TABLE old`. Only a catalog update after each commit would avoid it.
- `ADD COLUMN` with a name from the name mapping, even if no imported file has that column or `CREATE OR REPLACE` has removed those files.
- `CREATE TABLE AS ... LIMIT 0` with `write.wap.enabled` under `spark.wap.id`.
- `set_current_snapshot` across a replacement that made a column `NOT NULL`, even if the snapshot has no NULL. It is also refused for a snapshot that is no ancestor, after `DROP COLUMN` and `ADD COLUMN` of one name.

## Changed tests

| Test | Verdict |
| --- | --- |
| `RandomScriptTest` | It is right to accept a failure at the commit instead of a refusal. But the test then skipped its comparison, so a failure of any earlier statement also passed. It now runs the failing script on a third copy, and compares the earlier statements |
| `ExportTest.failedJobLeavesTheDirectoryUnchanged` | Its script is now refused, and the replacement no longer failed after a commit. That case is restored, with the export after the `COMMIT` |
| `TableAliasTest`, `TableVersionTest` | As strict. `t.tag_main` keeps the refusal, and `StatementOrderTest` checks the rows of `t.branch_main` after a write |

## Open

A view over another catalog still [reads the warehouse's table](../bugs/sql/view-read-another-table.md) in a job without `spark.sql.defaultCatalog`. It now has an expected-failure test.
