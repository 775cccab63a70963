# History kept the outcome from before a restore

Scripts: `core-9-restored-history-reports-committed-job-as-cancelled`, `ops-2-restored-job-keeps-earlier-outcome`. Found by models that tested the core and the operator's tools.

**Symptom.** A job was cancelled between the backup of the log and that of history. After the restore it committed, but was listed, and later reported, as cancelled.

**Cause.** An existing history object was never replaced, and the job list preferred history to a running job.

**Fix.** The log decides: an object with another outcome, or a damaged one, is replaced. The list prefers a running job.

**Cost.** A new leader reads the history objects of its retained jobs, where it only checked that they exist.

**Test.** `JobHistoryTest.jobThatEndsAgainAfterARestoreReplacesItsOutcome`.
