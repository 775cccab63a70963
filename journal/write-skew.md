# Write skew: one dependency graph

## Problem

Release 0.4.1 searched for cycles twice: in the leader's memory, and through announcements in the tables. Both followed only missed writes, between jobs that overlapped by some clock. The notes in [bugs/commits](bugs/commits/write-skew.md) describe that design. Recorded histories showed its defects, most of them in plain use:

| Defect | Cause |
| --- | --- |
| A long job beside 900 ingests blocked both for 130 s | The input was loaded once per overlapping commit, twice |
| A closed batch's total was 10, and its rows summed to 15 | A job that had observed a write was not ordered after it |
| An id existed in a table and in an export | Only Iceberg scans were reads |
| One cycle among 616 random commits | Jobs that did not overlap were not followed |
| Cycles under a wrong clock | Times ordered drops, procedures and expired snapshots |
| A cycle through a REST view with vended credentials | The writer announced itself only beside the view |

## Decision

A transaction commits unless it would close a cycle in the serialization graph. `DependencyGraph` searches forward from it along missed writes, observed writes, and writes that do not commute. A pending transaction precedes a committed one only by a missed write, so unchanged inputs end the search at once, and the search needs no other bound.

- **Order.** A scan pins its table's UUID and sequence number. A commit without a snapshot takes no number, so a table property lists the last 32 of those, and the scan pins it too.
- **Commits are nodes.** A blind append, another engine's commit and an expired one have no announcement, and are still missed or observed. What cannot be compared counts as a change.
- **Readers announce themselves** in their inputs, under the version that they have read. Nothing else leads from a write to its observer, whose target may be any table. A table that Lineal has never committed to gets no object; the later writers of the job's targets are tested as its observers.
- **Exports.** A scan of files pins the last published number of the staging tables of its directory, parents, partitions and matched siblings. It also counts a later export whose id is in a scanned file's name. [A recheck](bugs/commits/write-skew-through-many-exports.md) added the last two.
- **Views.** A writer also announces itself in the catalog's tables that it has read, where the last job of a pair looks.
- **A second search** follows a lost race against a commit without announcements, which has not searched itself.

| Option | Why not |
| --- | --- |
| Fail a job whose input has changed, as an opt-in level | A nightly job would fail beside any ingest, and the default would stay wrong |
| Order all commits of a table by ancestry | By reasoning: a job that appends to a log of runs would fail whenever an ingest appends there too, as would backfills of different days |
| One log of commits per warehouse | A REST catalog has no such directory, and vended credentials cover only tables |
| Announce and search in every `DELETE` and overwrite | Three more requests each, and a paused job would delay others that today only race it |
| Tell an export's version from the scanned file names | A pruned scan has no file, and would count as older than every export, so its job would always fail |
| Compare only the scanned and the current files | A row that is added and deleted again hides both commits. The shortcut is applied to each run of appends |

## What went wrong

- Without times, a view's writer that was killed after its decision refused its readers forever. Its record now has the view's address, and the search loads the view. That is version 3 of the record.
- A pending writer of the same target was at first both before and after the root. Two overwrites of one table would have waited for each other.

## Measurements

Single runs on a shared machine, with a file store.

| Check | 0.4.1 | Now |
| --- | --- | --- |
| A long job's commit after 300 ingests that read its target | 33.5 s with 900 snapshots | 0.1 s with 300; 0.2 s if they do not read it |
| Random transactions on real processes, one and two clusters | 1 cycle in 616 commits | None in 620 commits, 239 of them under 8 faults; 104 conflicts |
| Pairs that read each other's target, in 33 forms | 4 of 66 committed both | None |
| 120 generated histories of 6 jobs, against all serial orders | Not run | 587 commits and no cycle. 46 refusals of cyclic histories, and 2 of histories with a serial order |

The oracle also accepts an order in which a later overwrite hides a difference, which no graph of conflicts does. It finds a cycle once the tables have snapshot isolation.

These costs are counted from the code. A job that reads nothing, or only its target, sends no further request. Any other sends one more PUT per input and one more listing per target, and is now also checked if it creates its table. A directory of files costs two listings at planning, a third if an export has written it, and two and a load at the commit.

## Limits

- A job that may not write into an input is not found as an observer of it. A cycle is also missed if the job cannot read one of its tables, or if an inaccessible view's writer has read none of its targets.
- A job that only reads the pending job's target is not found as an observer of a table that Lineal has never written. A version 1 table has no sequence numbers, and a view version that another engine has reused counts as the older one.
- A swap of names by a script without reads has no announcement, so the readers of the new table are not found. Following the name would mistake earlier readers for observers if two tables alternate.
- The first export below a wildcard, beside no scanned export, is missed. Finding it would repeat every listing at the commit.
- A DataFrame keeps its listing, but counts as a reader of the exports at its action. A matched sibling is pinned after the listing, so an append between the two counts as observed.
- A long job in a true cycle with a frequent pipeline fails each time. Snapshot isolation on its input accepts that cycle.
- The readers' objects stay: one per job and input.

## Features that it meets

| Feature | Test |
| --- | --- |
| Partitions, overwrites, several tables | `SerializabilityTest` |
| Exports, rollbacks, several commits, lost races, cleanup | `DependencyCycleTest` |
| Branches, drops, renames, expiry, metadata tables, killed runs | `WriteSkewTest`, `StandaloneWriteSkewTest` |
| Views; clocks | `ViewWriteSkewTest`; `OverlappingJobsTest` |
