# Write skew between two tables

Script: `commits-K27-write-skew`, from a model's fault audit; row R14.

- **Symptom.** Two concurrent jobs that each read the other's target both committed, with a result that no serial order gives.
- **Cause.** Only a job's targets were checked for conflicts.
- **Rejected.** Checking every input would fail each nightly job that overlaps an ingest. Delaying the second job's planning would block its submit for as long as the first runs. Counting a job that has read another's output as part of a cycle would fail the nightly job because of a report.
- **Fix.** The leader remembers what its last 10,000 transactions have read and written. It refuses a commit if another job has changed files that this job scanned, and has itself read one of this job's targets, directly or through overlapping jobs. If that job is still committing, this one waits.
- **A regression, found by a model tester.** The other job's read was judged by table. A nightly job that appends its row to a log of runs therefore lost against every ingest that reads its own rows there, as did a write of another day, a `DELETE` of no row, and any job beside a read of a tag. Writes to branches were not checked at all.
  A scan now names its branch, and the guard keeps its filter. It stages the update without committing it, and plans that filter before and after. The filters are softly referenced, because 10,000 of them have no size limit; a cleared one counts as a scan of the whole table.
- **Cost.** No request without such a cycle. With one, the update is staged once more. A long job loses against a frequent one that reads the files that it changes and writes its input; snapshot isolation on that input restores the earlier behavior.
- **Drops and procedures.** `TableTarget.changesRows` now says which branches a commit can change, also by a drop, a rollback, a fast-forward or a cherry-pick.
- **Different leaders.** The memory is one leader's, so standalone runs, two clusters and a failover allowed write skew. A shared record seemed to need a commit to each table that a job only reads. It does not: a transaction writes an announcement into its own targets, and then lists those of its inputs and loads them (`WriteSkewCheck`). Of two transactions, at least one finds the other, by its announcement or, after its cleanup, by its snapshot or marker. The other's record has its scans, so the comparison is that of the leader's guard. If the other is unfinished, the transaction waits for a live owner, and finishes it for a dead one. If both wait, the later job deletes its announcement.

| Option for different leaders | Why not |
| --- | --- |
| A `PREPARED` marker as the announcement | One more commit for each job with an Iceberg input |
| Listing the transaction directories of an input | They outlast their snapshots, so nothing tells the unfinished ones from thousands of old ones |
| A lasting file per pair of tables and job | It would show drops too, but no rule bounds how far back a reader must look |
| Failing the later of two undecided transactions | The other's update cannot be previewed, so an ingest would lose without a cycle |
| One announcement per transaction | A new leader that withdraws it would unprotect a paused leader that has passed the check |

- **Its cost.** A job that writes an existing table and reads another Iceberg table sends one PUT per target, and one listing and one load per input; its commit now waits while such an input is unavailable. Every job's cleanup sends one listing per existing target. The snapshot's summary has the hashes of the tables that were read, so a busy input costs no request per commit. These are counts from the code, and were not timed.
- **What remained.** Between leaders only direct writers were compared, and a drop or a procedure was missed. [That was fixed later](write-skew-in-longer-cycles.md).
- **Tests.** `WriteSkewTest`, `StandaloneWriteSkewTest`.
