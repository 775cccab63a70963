# A restored job of 0.3.0 freed its key, and appended twice

Scripts: `operator-26` and `operator-47`. Found by a model tester.

- **Symptom.** A backup's log had the job as pending, and its table had the commit. The job failed without outputs, and its key ran again.
- **Cause.** Such a job has no transaction in which its end could find the commit. `JobUpgrade` only declined to plan it, and for a standalone run did not look.
- **Fix.** An earlier release's job gets `OUTCOME_UNKNOWN`, which keeps its key, unless it is shown to have no commit: it has no consistency record, or its table has neither its snapshot nor an expired one. A failure or timeout of that check shows nothing.
- **Rejected.** `OUTCOME_UNKNOWN` for every consistency record: a job that was killed just before its commit could no longer be repeated.
- **Test.** `StoredFormatTest.keepsTheKeyOfAnEarlierReleasesJobWhoseCommitTheLogLacks`.
