# An undecodable log record stopped every coordinator, and a discarded plan failed a committed job

No script. Found by models that read the design.

**Cause.** Only a plan had a substitute. Its outline also made every shuffle stage a query, so the job could never be complete.

**Fix.** Each record is read again as an outline.

| Record | Substitute |
| --- | --- |
| Progress | `PlanDiscarded`, which now also drops the attempts so far: a lost rollback must not leave a sealed result |
| Table target, intent, its outcome, or an unknown type | `PlanDiscarded` with `OUTCOME_UNKNOWN`. Later intents are ignored, nothing is sent, and the job's tables are not cleaned. A logged end still gives the true status |
| End | Its status and result, without tables to clean |
| Status of an end | Its key, state, error, outputs and result. If one of the last four is undecodable or missing, the status from history, or else `OUTCOME_UNKNOWN`. It never replaces the original in history |

A job whose tables are all published, and which has no query, succeeds.

**Rejected.** Publishing the intent again when its outcome is undecodable: that could apply a commit that was refused, and a later intent would hide it.

**Limits.** The replay still stops at a record without its job id or its list of stages, and at an unknown type that names no running job (the rest of row R31). Nothing then tells which job or tables it concerns, so a leader that skipped it could repeat or clean a committed job. Checksums and the format version exclude that.
A record other than a plan that does not fit into the heap is retried.

**Cost.** The unused files of such a job stay.

**Tests.** `UndecodableRecordTest`, `JobLogTest.replayContinuesAfterAnUndecodableStatus`. `StoredFormatTest.resolvesTheIntentOfAPlanThatItCannotDecode` expected the failure, and now expects success.
