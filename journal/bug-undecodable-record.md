# An undecodable log record stopped every coordinator, and a discarded plan failed a committed job

No script. Found by models that read the design.

**Cause.** Only a plan had a substitute. Its outline also made every shuffle stage a query, so the job could never be complete.

**Fix.** Each record is read again as an outline.

| Record | Substitute |
| --- | --- |
| Progress | `PlanDiscarded`, which now also drops the attempts so far: a lost rollback must not leave a sealed result |
| Intent or its outcome | `PlanDiscarded` with `OUTCOME_UNKNOWN`. Later intents are ignored, nothing is sent, and the job's tables are not cleaned. A logged end still gives the true status |
| End | Its status and result, without tables to clean |

A job whose tables are all published, and which has no query, succeeds.

**Rejected.** Publishing the intent again when its outcome is undecodable: that could apply a commit that was refused, and a later intent would hide it.

**Still open.** An undecodable status or table target stops the replay. An invented status would replace the true one in history, and without the target no intent can be resolved.
A record other than a plan that does not fit into the heap is retried.

**Cost.** The unused files of such a job stay.

**Tests.** `UndecodableRecordTest`. `StoredFormatTest.resolvesTheIntentOfAPlanThatItCannotDecode` expected the failure, and now expects success.
