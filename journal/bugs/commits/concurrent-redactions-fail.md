# A redaction failed beside another

Found by a model, in one run of `RedactionTest.nextLeaderTruncatesTheLogIfThisOneCouldNot` on a loaded machine.

- **Symptom.** `job redact` of a job that was submitted for redaction failed with "has changed during its redaction".
- **Cause.** The job's end and the request both replace the transaction's record by a conditional write, and the loser reported an outage.
- **Fix.** The loser reads the record again, and succeeds if it has no filter left. That costs one read after a lost race.
- **Test.** `RedactionTest.concurrentRedactionsOfARecordSucceed`.
