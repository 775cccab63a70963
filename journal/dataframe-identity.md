# What a DataFrame keeps between its jobs

## Problem

A Spark Connect client sends a DataFrame's whole plan with each action, and the server had no state per DataFrame or operation. So each job resolved names, listed files, loaded tables and read the clock anew.
Testers found 14 bugs with this cause. The question for each kind of state was who keeps it, and for how long.

| State | Lifetime | Kept in |
| --- | --- | --- |
| Table versions, listings, the clock | One action | `SharedInputs`, in the leader's memory |
| An interruption; the metrics of `observe` | One operation, also after a failover | `OperationRecord`, in the session's record |
| A reader's files | The DataFrame | An object of the session; the record has the 256 latest |
| The names in a query of `spark.sql` | The DataFrame | `QueryScope`, stored under its digest. The client holds the id |
| A view's time zone and functions | The view | Its definition |

## Versions of one action

| Option | Verdict |
| --- | --- |
| Store the input, like a cache | Copies all columns, and hides from an overwrite that its table has changed. Not built |
| `VERSION AS OF` in the later jobs | The commit's base would be newer than the rows read, so an overwrite would lose commits. Not built |
| Compare the versions, and retry | Never ends beside a frequent writer. Not built |
| **Preset the first job's metadata** | Chosen. The action behaves like one job that was planned at its start, conflicts included |

A later job can read further tables. If those do not form one state with the earlier ones, the action starts again with a state of all, which no writer can disturb any more.
The versions need not be durable, because a new leader either finds the action's last job or starts the action again.

## Resent requests

PySpark resends a request only if it has had no response, so the jobs before an action's own can report no progress. A resent copy therefore joins the running one (`SharedStarts`), and the server pings each 10 s instead of each 5 minutes.

## Listings

A cutoff by modification time needs no storage, but a moved file keeps its time. So the listing is stored, and as in Spark it is complete: a partition filter no longer saves requests at a DataFrame's first use.
The sample is stored with the listing, because [a second inference](bugs/formats/reader-inferred-its-schema-again.md) gave other columns once files had changed.
Views keep reading the current files, because the manual promises that.

The first version deadlocked: `CREATE TEMPORARY VIEW` was analyzed under the session's lock, which the planner's thread needed for the listing.

## Which readers a refresh reaches

Up to 0.4.1, a refresh removed every listing with the view's path, so an unrelated reader gained files. Now the analyzer reports the key of each reader step among a relation's sources, and a refresh or a write below a cache removes only those listings.
A view's steps already had these keys. `refreshByPath` still selects by path, which the errors for changed files rely on. A cache of an earlier release names no reader, so it keeps the old rule.

## Views of the shell

The shell repeated each definition before each job, rewritten to select the original names. That kept no types and no repeated names, and a `*` cost a job.

| Option | Verdict |
| --- | --- |
| Rewrite with casts as well | A cast cannot refuse a narrowing. Not built |
| A session on the coordinator | Needs storage, expiry and failover for a few views. Not built |
| **The shell keeps the resolved views, and sends them with each request** | Chosen. They are the objects of a Spark Connect session, and the coordinator keeps nothing. Caches and Python code grant access, so a client cannot send those |

A first attempt parsed stored views with the request's parameters, but the text already has their values. The real difference was a column's name, `'${text}'` at the definition and `'secret'` later, so a definition is now analyzed from the stored text.

## Scopes

Returning the views' text inside the relation needs no storage, but a loop that replaces a view by a query of itself would escape that text once more in each round. A hidden view per query would grow the record without end.
A stored scope is linear in the chain, and equal scopes share one object. A view that has not changed is still read by name, so that its cache applies.

## Time zones

Refusing a view after a change of the zone would need to know exactly which calls use it. Evaluating needs only a superset: `in_zone` replaces each call that has a `TIMESTAMP`, and only in a view whose zone differs from the job's. No rewrite looks into it, so such a filter prunes no files.

## Cost

Release 0.4.0 and a build with these changes and other bug fixes ran alternately on four cores of a busy host. The times are medians and ranges in seconds.

| Action | 0.4.0 | Afterwards |
| --- | --- | --- |
| The attribution job as a DataFrame program, 1 million clicks, with four new readers | 1.80 (1.77 to 1.88) | 1.88 (1.85 to 1.97) |
| `spark.sql` and `collect` of a small table | 0.091 (0.073 to 0.122) | 0.095 (0.073 to 0.135) |
| `show` of a small table | 0.104 (0.089 to 0.112) | 0.109 (0.094 to 0.123) |
