# An expired catalog token kept a failed job's files

No script: a model found it when it compared the docs with the promises of commit ac5a70b3.

- **Symptom.** A token expired during a job. The job failed with `ACCESS_DENIED`, but its files stayed until the token was renewed.
- **Cause.** Since [cleanup asks the table](cleanup-trusted-the-log.md), it needs the catalog.
- **Fix.** After a denial, cleanup deletes the files if one leader led the whole job, and neither its log nor its directory has a commit that may have applied. A dropped table has the same rule.
- **Not restored.** A commit that was sent keeps its files while the table cannot be read: `commits-K12-repeated-post-denied` looks the same. So does a job that a leader took over, whose log may be a restored one.
- **Test.** `RestCommitTest.deniedCleanupDeletesOnlyTheFilesOfAJobThatHasSentNoCommit`.
