# One rejected log entry ended every term

Script: `ledger-6-refused-log-entry-fails-every-term`. Found by a model that checked a record of clients.

- **Symptom.** Behind a gateway with a limit of 1 MiB, one large intent caused 17 failed terms in 40 s, and no job advanced.
- **Cause.** Each term prepared the same commit, and nothing attributed the rejection to its job.
- **Fix.** `RejectedEntries` counts rejections by the job of the entry's largest record. After the third, the next term logs a stop request for that job, or refuses its repeated submit.
- **Rejected.** Failing the job within the term: the scheduler has applied the record by then.
- **Tests.** `FailoverTest.failsAJobWhoseLogEntryTheStoreRejects` and `refusesASubmitWhoseLogEntryTheStoreRejects`.

A model that checked this fix wrote two more scripts:

- **`recheck-242`, fixed.** Three separate replies of 400 failed a job, because no accepted entry reset the count. It now counts by job and kind of record, and an accepted record resets it. Test: `RejectedEntriesTest`.
- **`recheck-243` (row R32), fixed.** A stop request does not help if the rejected record is the job's end, and a shorter record has no bound either. `FencedLog` now halves a rejected entry until the store accepts its parts.
  They are entries of their own, so fencing is unchanged: a reader joins them at the last one, and a takeover before that discards them. Tests: `DividedEntryTest`, and `FailoverTest.endsAJobWhoseEndRecordTheStoreRejects`, which was an expected failure.

Each large entry is first sent whole, which costs one rejected request per halving. Remembering the size was rejected, because one passing 400 would then divide every later entry of the term.
A snapshot or history object above the limit is still not stored, so the log then grows.
