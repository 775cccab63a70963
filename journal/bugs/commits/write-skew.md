# Write skew between two tables

Script: `commits-K27-write-skew`, from a model's fault audit; row R14.

- **Symptom.** Two concurrent jobs that each read the other's target both committed, with a result that no serial order gives.
- **Cause.** Only a job's targets were checked for conflicts.
- **Rejected.** Checking every input would fail each nightly job that overlaps an ingest. Delaying the second job's planning would block its submit for as long as the first runs. Counting a job that has read another's output as part of a cycle would fail the nightly job because of a report.
- **Fix.** The leader remembers what its last 10,000 transactions have read and written. It refuses a commit if another job has changed files that this job scanned, and has itself read one of this job's targets, directly or through overlapping jobs. If that job is still committing, this one waits.
- **A regression, found by a model tester.** The other job's read was judged by table. A nightly job that appends its row to a log of runs therefore lost against every ingest that reads its own rows there, as did a write of another day, a `DELETE` of no row, and any job beside a read of a tag. Writes to branches were not checked at all.
  A scan now names its branch, and the guard keeps its filter. It stages the update without committing it, and plans that filter before and after. The filters are softly referenced, because 10,000 of them have no size limit; a cleared one counts as a scan of the whole table.
- **Cost.** No request without such a cycle. With one, the update is staged once more. A long job loses against a frequent one that reads the files that it changes and writes its input; snapshot isolation on that input restores the earlier behavior.
- **What remains.** The memory is one leader's, so standalone runs, two clusters and a failover still allow write skew. So do `DROP TABLE` and procedures such as `fast_forward`. A shared record would need a commit to each table that a job only reads.
- **Test.** `WriteSkewTest`.
