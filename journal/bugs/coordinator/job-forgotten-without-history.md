# The log forgot jobs that had no history

Scripts: `history-2-submission-key-lost-append-runs-twice`, `clients-21-history-never-written-key-appends-twice`. Found by a model that read
the design, a model that checked client histories and a model that tested the clients.

**How it showed.** With eight clients and no fault, about a fifth of the submission keys were unknown after 1,000 later jobs, and a repeated `INSERT INTO` appended twice.

**Cause.** The cleanup pass wrote the record that the job's announcement had left in a map. The two commands used different channels, so the pass could come first, find nothing and succeed.

**Fix.** History has its own command, which carries the job, and its own answer. `JobRetention` forgets or archives only a job for which this
leader has had that answer. A new leader asks again for each report in the log, which also repairs the jobs that an earlier release skipped and still retains.

Rejected: ordering the two commands, which leaves the silent return in place; and a log record per written job, which costs an entry per job.

**Cost.** Up to about 1,000 existence checks in the background after a takeover. Keys that an earlier release has already forgotten cannot be recovered.

**Tests.** `JobRetentionTest.aCleanedJobIsForgottenOnlyAfterItsHistoryIsWritten`, `JobLogTest.newLeaderWritesTheMissingHistoryOfACleanedJob`.
