# A client waited without a timeout

- **Scripts:** `clients-20-large-submit-blocks-on-paused-leader`, `leads-8-retry-timeout-never-expires`.
- **Found by:** A model that tested the clients, and one that followed up leads.
- **Symptom:** An upload to a paused leader blocked for good, and a leader that answered only `/ready` kept a client retrying for
  good.
- **Cause:** Sockets have no write timeout. Each read timeout restarted the retry timeout, because slow planning looked the same
  as a hung leader.
- **Fix:** Another thread uploads, and the caller abandons it after 4 s without progress. Only received rows, or the leader's 202
  for a submit that it is still planning, restart the retry timeout (`RetryPolicy`). Response timeouts double, for slow links and
  stores.
- **Cost:** `explain` on a cluster waits for `--retry-timeout` (60 s) instead of 2 minutes per attempt.
- **Test:** `LinealClientTest.givesUpOnALeaderThatAnswersOnlyProbes` and `planningOutlastsTheRetryTimeoutAndKeepsItsError`.
