# Branches and procedures in a job that commits at its end

## Problem

Release 0.3.0 refused every branch write, tag and `CALL`. A bad night could be undone only by copying the old rows, and nothing could be audited before its publication.
Spark commits each of these statements alone, whereas a script here is planned once and commits once per table.

## Options

| Question | Chosen | Rejected, by reasoning only |
| --- | --- | --- |
| Where an operation runs | In the table's commit: the operations before the script's write, the write, and those after it | After the last commit, like views: a kill would leave a branch written but not published, and `expire; DELETE` would expire the snapshot before the `DELETE`. A commit of its own would break the script's atomicity |
| When its snapshot is resolved | At the commit, by Iceberg's `ManageSnapshots` in a transaction that is never committed | At submit: `CREATE TAG before; INSERT` would omit a commit in between, and a rollback to that tag would lose it |
| What later statements see | The planner applies the same operations to a preview, with a placeholder for each future snapshot. Reading a placeholder is refused | Refusing every read after an operation, which excludes the usual audit script |
| The result of `CALL` | The commit stores it beside its marker, and the leader writes the result file | Computing it at submit, which cannot know a new snapshot's id or the number of written files |

A read depends on its reference, and on the sources of the operations that have moved it. A commit with operations requires all of them to be as at submit,
or as the job's earlier commit has left them. That keeps `fast_forward` from publishing rows that arrived after the audit.

## What needed care

- An `INSERT` looks up its target's columns, which the catalog counts as a read. `CREATE BRANCH; INSERT` would then conflict with any ingest into `main`, so the planner removes the dependencies of a table that no statement reads.
- A cherry-pick and a manifest rewrite add snapshots without a consistency record. Cleanup therefore examines all later snapshots of a table with operations, and keeps everything if that table has moved.
- An expiry's intent omits the snapshots of its own attempt. Another expiry would take one that is not committed yet for an expired one, and delete the job's staged files.
- After `USE n`, `t.snapshots` and `t.branch_b` were not resolved in `n`. With branch writes, that would have created a table `branch_b` in a namespace `t`.
- Iceberg opens the table's metadata file to compute `snapshots` and `partitions`, only for its name. A REST catalog need not share that file.

## Comparison with Spark

`bin/table-differential --procedures` ran 45 sequences of 30 steps against Spark 4.1.4 with Iceberg 1.12.0, 14 of them in a REST catalog and 10 with Spark's position deletes. No rows or references differed.
One failed with a false conflict: after `set_current_snapshot; COMMIT`, the first write of a `spark.wap.branch` expected `main` as it was at submit, not as the job had left it. It passes since the fix.
