# A resent submit ran a cancelled job again

Found in a [recorded history](../../final-check.md), where one key had two jobs and no client knew the second. No release has the bug.

- **Symptom.** `lineal run --submission-key K` resends its submit after a timeout. If the first job had failed or was cancelled before a resend arrived, that started another job. It could publish after the command had reported the failure.
- **Cause.** A job that publishes nothing frees its key, and the leader could not tell a resend from a rerun. Keys that the client generates are never freed, so they were not affected.
- **Fix.** The job's attachment logs the `submit_id` that the Java client already sent. A request with that key and id attaches to the job, also after a failover, while the log has not archived it.
- **Test.** `ResentSubmitTest`.
