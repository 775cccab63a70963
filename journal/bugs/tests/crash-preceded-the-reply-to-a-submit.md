# A test's crash preceded the reply to its submit

`RestoredCatalogUpdateTest` failed once in a full run at a load average of about 120.

- **Cause.** The test arms a crash of the leader after a write of the catalog, and then submits. A job without tasks can reach that write before its submit has returned, which then rightly fails.
- **Fix.** The test accepts that failure if the store has crashed, and takes the job's id from the next leader, which must have exactly that job. Its trigger and assertions are unchanged. Two similar set-ups, in `DecidedExportTest` and `FailoverTest`, now start their worker after the submit.
