# One rejected log entry ended every term

Script: `ledger-6-refused-log-entry-fails-every-term`. Found by a model that checked a record of clients.

- **Symptom.** Behind a gateway with a limit of 1 MiB, one large intent caused 17 failed terms in 40 s, and no job advanced.
- **Cause.** Each term prepared the same commit, and nothing attributed the rejection to its job.
- **Fix.** `RejectedEntries` counts rejections by the job of the entry's largest record. After the third, the next term logs a stop request for that job, or refuses its repeated submit.
- **Rejected.** Failing the job within the term: the scheduler has applied the record by then.
- **Tests.** `FailoverTest.failsAJobWhoseLogEntryTheStoreRejects` and `refusesASubmitWhoseLogEntryTheStoreRejects`.
