# A restore of only the state failed a job that was merely slow

Found by a model tester, in the [fix for a cancelled overwrite](restored-state-lacks-later-jobs.md), before its release.

- **Symptom.** After `restore --only state`, a pending job failed if another job had written one of its tables since the backup. Release 0.4.0 promises that it continues.
- **Cause.** The restore took a later write as the sign of a cancellation, although a running job allows one too.
- **Fix.** Each transaction's record lists the jobs that its leader was running (`RunningJobs`). The restore closes a pending job only if a later record of that cluster, in any table, lacks it. A transaction that had begun before the backup does not count, because it can precede the job's submit.
- **Rejected.** Stopping only overwrites: a slow one would still fail, and a cancelled append would run. A file for each cancelled job: a failed job must leave none. A marker from `backup`: it needs no permission to write, and may run as another user.
- **Cost.** 33 bytes in a record for each running job, of at most 64, and no request. The format keeps its version, and a record without the list proves nothing.
- **Remaining.** A cancelled job runs, as in 0.4.0, if no transaction of its cluster follows its end. Commits before the cancellation, or of a standalone run or another engine, do not count. Neither does one that had 64 older running jobs.
- **Tests.** `RestoredStateTest.slowJobContinuesAfterAnotherJobHasWrittenItsTable` and `cancelledOverwriteStaysCancelledAfterACommitToAnotherTable`; `RunningJobsTest`.
