# Backup and restore

**Problem.** The manual of 0.3.0 had a script for GNU `tar` and `find`, in which [six bugs](bugs/backups) were found. `lineal backup` of 0.4.0 kept its order: the log, the other state, the tables' versions, their files.
Each step saw another time, and recovery had to reconcile them. Model testers found [eleven ways](bugs/backups/backup-mixed-instants.md) in which it did not, or in which a kind of file was in the wrong step.

**Decision.** A backup is what a crash at one instant would have left, which the system already survives. It runs on the `Store` interface, so source and target can each be S3.

1. List and copy everything. On a large warehouse this takes nearly all of the time.
2. List again. The instant is the latest modification time among the objects that are new in this listing, or a [measured one](bugs/backups/backup-compared-two-clocks.md) if the stores have several clocks.
3. Wait for the resolution of those times, and list a third time. The cut has the second listing, and the objects of the third up to the instant. An object is written after those that it depends on, so the third listing sees them.
4. Copy the rest, and read each table's manifests from the copies. If something that existed at the instant has been deleted, or [a pending job lacks a file](bugs/backups/pending-job-lacked-its-manifests.md), go to step 2.

A deletion has no time, so `Cut` looks for its evidence: a version or log entry that has vanished, an emptied version, the marker of a drop, two different listings of an export.
The log, the exports and a REST catalog change all the time. They are read last in step 2 and first in step 3, so their window does not grow with the warehouse.

| Option | Why not |
| --- | --- |
| List until two listings agree, without any time | Never ends under load. It is used for a REST catalog, which has no earlier versions of its names |
| The latest time of all objects, as in 0.4.0 | One file from the future disables the cut |
| The backup's own clock | Can differ from the file server's, and a probe object needs permission to write |
| Stop commits during the cut | Standalone runs and other engines would not stop, and a killed backup would block the cluster |
| Follow each table's manifests, and copy only reachable files | Misses transaction records, views, plain files and the staged files of a job that resumes after the restore |
| Refuse an instant within a transaction | A blocked transaction would prevent all backups. A relocated restore, which no job completes, omits that transaction instead |
| Archives | One object of 30 TB, or a volume format of our own. Plain copies can be inspected and moved with any tool |
| Server-side copies in S3 | Faster, but give no SHA-256, and work within one endpoint only |

**Cost.** Three listings of all files, and two more per further attempt, with 16 threads. Every manifest is read once more. The listings are in the heap, where 0.4.0 held 20,000 files at a time.
An idle local warehouse of 8,000 files took 5.7 to 7.9 s, against 5.7 to 7.5 s in 0.4.0 (three runs each). Beside transactions, drops, exports and expiry without a pause, 4 of 4 backups succeeded.
A table with a lost file fails the backup. A table's files are checked without any clock.

A restore of only some directories has no such instant; see [the restore counter](restore-counter.md).

Not done: incremental backups. Use the bucket's versioning or replication for a large warehouse.
