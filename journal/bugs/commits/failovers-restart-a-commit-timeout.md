# Failovers restarted the timeout of a rejected commit

Found by `bin/fault-test --rest-catalog --seed 91277`, in which such a job ended after 242 s and seven failovers; the harness allows 180 s.

- **Symptom.** A catalog rejected a commit, and each leader was killed after 12 s. The job stayed `COMMITTING`, instead of failing after 20 s.
- **Cause.** Each leader counted the 20 s from its own first rejection. It was no sum of backoffs: the step repeats every 0.5 s. Only the progress timeout, after 30 minutes, would have ended the job.
- **Fix.** The record `CommitBlocked` logs the time of the first rejection. A later leader waits for the rest of the timeout, and for at least a tenth of it, since its token or its route may differ. A clock error only changes how soon the commit is revoked.
- **Rejected.** The age of the transaction's record, or the logged time without progress, would also count an outage. One stray 404 after an outage and a failover would then revoke a commit.
- **Test.** `CommitGroupTest.laterLeadersLearnHowLongTheCurrentCommitHasBeenBlocked`, `CommitTimeoutsTest`.
