# The late publication of a failed export deleted later files

**Found by** a model tester, in the unreleased [fix of unpublished exports](../commits/delete-published-without-its-export.md).

**How it showed.** MinIO refused an export's publication until its job had failed. The directory was then written again, and the refusal ended. Within 80 s cleanup had deleted the later rows in three of five cases.

| Failed export | Later write | Before the fix |
| --- | --- | --- |
| `out` | A confirmed export to `out` | Kept |
| `out/day=1` | A confirmed export to `out` | Kept |
| `out` | A confirmed export to `out/day=2` | Deleted |
| `out/day=1` | A confirmed dynamic overwrite of `out` | Deleted |
| `out` | Another tool's file | Deleted |

The recovery of a killed standalone run, by an unrelated query's run, also deleted a later file.

**Cause.** A staging table orders only the exports to its own path. That sufficed while the job itself published, but cleanup tries for 30 days.

**Fix.** A publication for an ended job or an abandoned run is refused while it would delete a file that is newer than its transaction's decision, by the stores' clocks.
The export stays staged, because the same transaction may have deleted its rows from a table, and it is published once the file is gone.
A first version compared with the time of the snapshot. A query that completed a blocked transaction then still deleted a confirmed export to a partition, because that snapshot is new.
Recording the directory's listing at the first attempt needs no clock, but was not built: the store that refuses the publication can refuse that record too.

**Cost.** Two more listings per late attempt, and none for a running job.

**Replaced.** This fix missed a next leader, moved files and restores, so [a record of the directory](late-publication-trusted-modification-times.md) has replaced the times.

**Tests.** `DecidedExportTest.latePublicationKeepsALaterExportToAPartition`, `finishedTransactionKeepsFilesThatFollowItsDecision` and `latePublicationReplacesEarlierFiles`.
