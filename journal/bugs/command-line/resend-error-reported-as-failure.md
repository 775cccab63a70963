# An error on a resent submit was reported as the job's failure

- **Scripts:** `clients-3-tls-reports-failed-for-committed-job`, `clients-5-gateway-json-error-exits-1`.
- **Found by:** a model that tested the clients.
- **Symptom:** `run` exited with 1 or 2 for a job that committed, after a certificate error of a learned URL, or a gateway's 502
  with a JSON body.
- **Cause:** The retry loop threw any definite error, whatever had happened to earlier requests. Any JSON object decoded as an
  `ApiError`. One untrusted URL ended the search for a leader. `HttpURLConnection` also repeats a failed POST by itself, which hid
  the first request.
- **Fix:** `SubmitCall` counts the requests that were sent and those that a leader refused. Unless they are equal, the error is
  `OUTCOME_UNKNOWN`. The streaming mode stops the JDK's own resend. The response records refuse foreign JSON. A certificate error
  ends the search only if no URL is trusted. `followJob` turns every error after the first status into `OUTCOME_UNKNOWN`.
- **Rejected:** Treating every resend as uncertain would turn each error of slow planning into exit code 4. The leader now answers
  202 while it plans, and a planning error after only such answers is final.
- **Cost:** A SQL error whose first reply was lost, and `INTERNAL` from a submit, now exit with 4.
- **Test:** `LinealClientTest.refusalOfAResendLeavesTheOutcomeUnknown` and `resendsASubmitAfterAGatewaysJson`.
  `CommandOutcomeTest` injects seven faults at each request of `run` and `query`, and compares the exit code and the report with
  the table.
