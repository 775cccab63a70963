# One rejected log entry ended every term

Script: `ledger-6-refused-log-entry-fails-every-term`. Found by a model that checked a record of clients.

- **Symptom.** Behind a gateway with a limit of 1 MiB, one large intent caused 17 failed terms in 40 s, and no job advanced.
- **Cause.** Each term prepared the same commit, and nothing attributed the rejection to its job.
- **Fix.** `RejectedEntries` counts rejections by the job of the entry's largest record. After the third, the next term logs a stop request for that job, or refuses its repeated submit.
- **Rejected.** Failing the job within the term: the scheduler has applied the record by then.
- **Tests.** `FailoverTest.failsAJobWhoseLogEntryTheStoreRejects` and `refusesASubmitWhoseLogEntryTheStoreRejects`.

A model that checked this fix wrote two more scripts:

- **`recheck-242`, fixed.** Three separate replies of 400 failed a job, because no accepted entry reset the count. It now counts by job and kind of record, and an accepted record resets it. Test: `RejectedEntriesTest`.
- **`recheck-243`, open.** A stop request does not help if the rejected record is the job's end. A shorter record was considered, but its commits and result files have no bound either; a fix needs entries that span several objects. `FailoverTest.endsAJobWhoseEndRecordTheStoreRejects` is expected to fail.
