# `run` submitted its job after a signal

- **Scripts:** `clients-14-run-submits-after-sigterm`.
- **Found by:** a model that tested the clients.
- **Symptom:** After SIGTERM during the search for a leader, an overwrite was submitted and committed.
- **Cause:** The signal action only waited for the job id.
- **Fix:** The submit runs under a `Cancellation` that the signal sets. The client checks it before it sends and while it waits,
  and the leader before it logs. A request that was already sent is withdrawn by its `submit_id`, which ends the planning or
  returns the job, which is then cancelled. `job submit` withdraws too.
- **Rejected:** Only ceasing to resend leaves up to 8 s of planning, after which the job can start.
- **Cost:** Two query parameters in the API. Without a leader, a withdrawal waits for `--retry-timeout` and ends with exit code 4.
- **Test:** `CommandOutcomeTest.signalEndsTheSearchForALeader`, `SlowSubmitTest.cancellationWithdrawsTheSubmit`.
