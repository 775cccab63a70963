# A resent request restarted its jobs, or lost its metrics

Script: `connect-20`, and row R26. Found by a model tester.

- **Symptom.** Behind a load balancer with an idle timeout, `pivot` never ended. A resent write had no metrics of `observe`.
- **Cause.** The jobs before an action's own have random keys, and report no progress.
- **Fix.** A resent request joins the running copy, and the metrics are recorded before the submit. See [the design note](../../dataframe-identity.md).
- **Rejected.** Progress responses, because PySpark resends no request after any response.
- **Cost.** One ping per idle connection each 10 s.
- **Test.** `test_a_resent_request_shares_the_jobs_and_the_metrics` in `test_identity.py`.
