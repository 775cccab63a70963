# A slow first submit said that it started no job

- **Scripts:** `clients-18-first-submit-reported-as-attached`.
- **Found by:** a model that tested the clients.
- **Symptom:** A submit with a new key that took over 4 s printed "No new job was started".
- **Cause:** The resend attached to the client's own first request.
- **Fix:** `/ready` has the leader's clock. A resend is attached only if the job's submit time precedes the call's first probe.
  This needs no stored state, so it also holds across a failover.
- **Cost:** Of two calls that send one key within one round trip and both resend, neither reports that it attached. A clock
  difference between coordinators widens that interval.
- **Test:** `LinealClientTest.resendIsAttachedOnlyToAJobThatPrecedesTheCall`, `SlowSubmitTest.resendIsNotReportedAsAttached`.
