# A restore of only the state failed every job without a marker

Found by the model that wrote the [fix for cancelled jobs](restored-state-lacks-later-jobs.md), before its release.

- **Symptom.** After `restore --only state`, each pending job of a backup of 0.4.0, or of a user who cannot write its table, failed with `COMMIT_CONFLICT`. Release 0.4.0 promises that it continues.
- **Cause.** A marker that was never written counted like one that the job's cleanup had deleted.
- **Fix.** Such a job is stopped only by evidence (`UnmarkedJobs`). The restore also lists the directories of pending jobs that are outside the backup.

| Since the backup | The job |
| --- | --- |
| A transaction of its cluster does not list it as running | Has ended, and fails |
| A commit that cannot tell has its key or its request, or is in a table whose rows the job discards | May have ended, and fails |
| Anything else, including its own commits and those that list it as running | Continues, and `restore` names it |

A commit cannot tell if it is one of 0.4.0, another cluster, a standalone run or another engine, or if 64 older jobs were running. A table that the restore cannot read counts as having one.

**Where the promise and safety conflict.** Take two histories after the same backup without a marker. In the first the job waits for workers until the state is lost. In the second it is cancelled, and its cleanup leaves no file.
Only the lost log differs, so every restore treats both alike. Either the first job fails, or the second runs.
A [recheck](../../rechecks/0.4.1-restore.md#the-cancelled-job-without-a-marker) confirmed this for a job that has written no file. A cluster of this release could leave evidence, by the second option below.

- Without a later commit, the job runs, as in 0.4.0. A cancelled overwrite then takes effect. This is a known issue.
- If both histories continue with a commit that cannot tell, an overwrite would replace confirmed rows, and the original of a rerun would append twice. The job fails, has changed nothing, and frees its key. This is the only job with a table that 0.4.0 continued, and that can now fail although it had not ended.

| Option | Why not |
| --- | --- |
| Stop every overwrite without a marker | The usual nightly job of a backup of 0.4.0 would fail |
| The leader writes the marker at each submit | It helps no cluster of 0.4.0. See the prototype below |
| A file for each cancelled job | A failed job must leave none |

**A prototype** let a cluster's leader write the marker after it had logged a submit. Over 50 one-row `INSERT`s each, alternating on a loaded machine with local files, the median job went from 140 to 159 store calls in the warehouse, including its cleanup, and from 172 to 177 ms. `StrayFileTest` passed.
It was not kept. It lacked the backup's part, and an order between that write and the cleanup of a short job, without which a marker stays. It would also create each new table's directory at the submit, which the release's other tests had no time to check.
So this case is impossible to fix for a cluster of 0.4.0, and merely open for a backup of this release by a user who can only read.

- **Cost.** The restore loads each table that such a job overwrites, and lists the `metadata` or data directory of each pending job outside the backup. Not timed.
- **Tests.** The `unmarked` methods of `RestoredStateTest`. They deny the backup its markers, and use another cluster for the commit that cannot tell. Each side of the conflict has an expected failure.
