# A replaced leader kept answering as the leader

- **Scripts:** `history-4-replaced-leader-keeps-answering`, `clients-12-former-leader-stale-status`.
- **Found by:** A model that checked clients' histories, and one that tested the clients.
- **Symptom:** A leader without its store, or one that had just resumed, reported a succeeded job as `RUNNING`, in the first case
  for 10 minutes.
- **Cause:** Reads came from memory. A leader without store contact stepped aside only if no worker was connected.
- **Fix:** A term counts as confirmed from the start of the last successful log operation. After 5 s without one, `/ready` and all
  requests say `NOT_LEADER`, whatever the workers do. If the confirmation is older than 1 s, which is less than any takeover
  needs, a request first waits up to 1 s for the next one.
- **Rejected:** Refusing every read after 1 s would close that interval, but a short outage must keep the status readable
  (`FailoverTest.jobWaitsOutAStoreOutage`).
- **Cost:** During a store outage of over 5 s no status is available, and after `--retry-timeout` a `run` exits with 4 while its
  job continues. A leader that loses both the store and the standby can still give a stale status for up to 5 s.
- **Test:** `StaleLeaderTest`.
