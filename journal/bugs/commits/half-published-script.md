# Ordinary events left a script half published

Script: `script-3-read-of-own-table-is-ignored`, found by a model that tested scripts. Release `ac5a70b3` has the bug too.

**Symptom.** A job published its first table and ended. Its rerun lost rows, because the published statement was not repeatable.
[No order of commits fixes that](commits-overtake-earlier-statements.md#open-a-rerun-of-statements-that-are-not-repeatable), so this fix removes the causes of the interruption.

| Cause | Fix |
| --- | --- |
| A conflict, schema change, dropped table or outage from any time of the job was found only at that table's turn | The first preparation of a group also runs those of the other tables, up to their manifests. A REST catalog gets the empty write that planning sends |
| Another job of the leader committed between two commits | A job locks all tables of its group, in sorted order, and keeps the unpublished ones through retries and failovers |
| A cancellation took effect at once | It is logged, and takes effect after the group |
| A short `progress.timeout_seconds`, or the 60 s after a cancellation, ended the job in a brief outage | A group that has begun waits for at least 30 minutes |

**Cost.** The manifests of each table but the first are written twice; not timed. Scripts that share one table publish their whole groups one after the other,
and an outage between two commits also holds the jobs that write the group's other unpublished tables. Such a job cannot be cancelled for 30 minutes. No format changes.

**Rejected,** by reasoning. A complete preparation as the check leaves a consistency record, which makes the outcome of a resumed job unknown if its table cannot be read.
Checking the remaining tables before each commit is quadratic. Locking only the tables that the job has read needs a second acquisition out of order, which can deadlock.

**Tests.** `CommitGroupTest`, and `StandaloneTest.swapWhoseLastTableConflictsPublishesNothing`.

## What remains

| Event after the check | Why the job cannot complete |
| --- | --- |
| A conflict with a writer outside the cluster | Iceberg has no lock that other writers respect. Committing anyway destroys that writer's confirmed rows |
| A table is dropped, refuses the commit or stays unavailable | There is nothing to commit to, and a job must end |
| A standalone run is killed | No process is left. A later run could publish the rest, but the user may have run the remaining statements on another machine meanwhile, and would get them twice |

Undoing the published tables fails for the same reasons, and withdraws rows that others may have read or appended to.
A REST catalog's optional transaction endpoint would cover the tables of one catalog, but no directory; it was not tried.

## Open: a waiting script blocks its other tables

A model that checked this fix found `recheck-222-waiting-script-blocks-healthy-table`: a job keeps its locks while it waits for the next one.
Taking all or none was not tried, because constant commits to two tables would starve the script. Releasing them after a short wait was not tried either.

**Fix, in part.** That wait no longer counts towards the progress timeout of a job that does not need the stalled table (`CommitGroupTest.waiterTimesOutOnlyIfItNeedsTheStalledTable`). The delay remains, so the script still exits with 1. The locks stay, because the loss that they prevent is worse.
