# A late removal of a dropped table destroyed a later table's files

Two leads of model testers, from reading the code. Both were reproduced by calling the removal directly, not on separate processes.

| | In a directory | In a REST catalog |
| --- | --- | --- |
| Symptom | A job that was planned before the table existed created it again after its drop, and succeeded. A paused removal then deleted its data file | The late removal of a `DROP TABLE ... PURGE` purged a later table of that name, whose own drop had only committed |
| Cause | Each of two removals deleted what it had listed. Only the slower had listed the staged file, so the job found it intact | The removal accepted any table with the property `lineal.dropped` |
| Fix | The first removal writes the jobs' files that it has listed to `_deleting-vN` with put-if-absent. Every removal deletes those, and no other file of a job | It also compares the UUID with that of the job's commit, as a rename does |
| Test | `DroppedDirectoryTest.slowRemovalKeepsTheFilesOfACreationThatWasPlannedBeforeTheTable` | `RestStatementOrderTest.lateRemovalDoesNotPurgeALaterTable` |

Rejected for the directory, by reasoning:

- Sparing files that are newer than the drop. An upload can become visible after its modification time.
- Deleting only the files that snapshots name. That reads every manifest, and leaves the files that await an expiry.
- A conflict if the table was dropped since the job's planning. The plan would need a new field.

**Cost.** One PUT of the paths, one more load and one deletion per dropped directory. `DirectoryRemovalFaultTest` now pauses at six writes instead of four.
