# The restore counter

**Problem.** A restore can give the job log and the tables different times. In 0.4.1, `lineal restore` inferred what had happened in between: from markers that the backup wrote for pending jobs, from the running jobs that each transaction listed, and from snapshots' times.
That took five classes, worked for no other tool, and left six known losses and wrong results. It could not be complete, because a cancellation exists only in the lost log.

**Decision.** Detect that the times differ, and let an operator decide. A cluster keeps one counter per warehouse. An increment adds a *mark* to the warehouse, and then confirms it in the state directory.
A mark is an empty object, or a namespace property, whose name has the term, an index, the log's last entry number, digests of the state's id and path, and the job's id.

| Observation | Meaning |
| --- | --- |
| The warehouse lacks a confirmed mark | The warehouse is older. The jobs of the missing marks have lost a change |
| A mark names a term or a log entry that the state lacks | The state is older |
| A state without a confirmed mark finds one with its path and another id | The state has vanished |
| A mark is unconfirmed, but the log has its entry | A crash between the two writes, or a late request of a former leader. No mismatch |

The counter advances after a commit of a job with a key or with further steps, after each change of a catalog, and after a cancellation or failure. A new leader holds each resumed job before its commit until it has compared the counter, and a submit with a key compares it too.

| Option, judged by reasoning | Why not |
| --- | --- |
| One number in an object that is overwritten | A delayed write of a former leader lowers it, so a failover would be a mismatch. A backup under load could not copy it at its instant |
| The number alone, without the log's entry | A crash between the two writes looks like a restore by one step. An intent before them would be a third write |
| A counter per table | Sees the restore of one table, but another engine's drop and creation look the same, and names and views have no table |
| One receipt per key beside the tables | Knows every key after a restore of the state, but needs an expiry, and a REST catalog has no room for them |
| Refuse every write during a mismatch | Deleting a test cluster's directory would block its warehouse, although a new job without a key has the same result on any state |
| Fail a commit whose mark cannot be written | Credentials for the tables need not cover the warehouse, and catalogs need not store properties |

**Cost.** A job without a key that commits once costs no request, except the first of a term. A job with a key costs a listing at its submit, and two empty writes after its commit; on S3, every 32nd also lists and deletes old marks.
A REST catalog gets a read at the submit, and a write between two reads after the commit.

**What remains.**

- `lineal restore` declares a mismatch whenever it restores a part. That covers jobs without a counter, and a cancellation during an outage of the warehouse. After another tool's copy, the latter is the state of a crash before the cancellation, and remains a known issue.
- A crash between a change and its mark leaves that change uncounted until the next leader repeats the step.
- `LostCommits` stays. It compares a key's commit with its table, which also covers standalone runs, earlier releases, and the restore of one table.
- `lineal restore` of a warehouse names the later jobs that have no mark, by comparing the state with its copy, and the acceptance marks them as lost.
- `lineal restore` still copies later keys from transaction records into a restored state, so that the acceptance does not give them up.

**Features that it meets.** `RandomRestoreTest` generates histories with restarts, a second cluster, expiry and cancellations, and restores either side with the command or by a copy. `RandomBackupTest` requires no mismatch after a complete restore of a backup under load, on files, S3 and a REST catalog.
`VanishedStateTest` has empty mount points, `RestoredProgressTest` jobs between two steps, and the fault test restores a log under load.
