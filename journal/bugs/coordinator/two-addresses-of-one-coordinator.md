# Two addresses of one coordinator made a worker register in a loop

Script: `stress-8-two-addresses-of-one-coordinator-loop`. Found by a model that reviewed the design, and reproduced by one that ran stress tests.

- **Symptom.** About 60 registrations per second.
- **Cause.** A connection with the current epoch replaced the current session.
- **Fix.** It is closed while that session lasts. The cost is one unused connection attempt per 0.5 s.
- **Test.** `LeaderLinkTest.keepsItsSessionWhenASecondAddressAnnouncesTheSameEpoch`.
