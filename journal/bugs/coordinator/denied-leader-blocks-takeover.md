# A leader whose log writes were denied blocked the takeover

Script: `ledger-5-denied-leader-blocks-takeover`. Found by a model that checked a record of clients.

- **Symptom.** With 403 for one coordinator's log entries, no coordinator led after 60 s.
- **Cause.** Heartbeats paused only during a term whose log failed. A denial ended the term, so they resumed while each new takeover failed.
- **Fix.** A coordinator that the log names as the leader is silent while it has no term.
- **Test.** `FailoverTest.standbyReplacesALeaderWhoseLogEntriesAreDenied`.
