# The web UI kept a token and dropped a cancellation in a failover

- **Found by** a model tester in Chromium (U1, U2, U6, U7).
- **Symptom.** After a failover and a sign-out, the first coordinator's origin was still signed in. A cancellation that was sent to a paused leader vanished with the page, and the job published. A finished job's page stayed on the standby. A long name pushed the buttons off the screen.
- **Cause.** Storage and broadcasts belong to one origin, and each coordinator has its own. A request ends with its page. A finished page stopped polling.
- **Fix.** The token is at one origin at a time: all tabs move together, and an epoch in local storage invalidates the copy of a tab that shows another site. A cancellation is repeated until the job has ended, and moves in the fragment. Only a link that also has the token repeats it, because anyone can make a link; otherwise the page asks to cancel again. A finished page polls every 3 s.
- **Rejected.** Revoking sessions on the server needs a token for each sign-in, and a write to the store.
- **Tests.** `WebUiFailoverTest.cancellationAndSignOutSurviveAFailover`, `WebUiTest.longJobNameFitsAPhone`.
