# A closed terminal cancelled a cluster's job

- **Scripts:** `clients-6-sighup-cancels-cluster-job`.
- **Found by:** a model that tested the clients.
- **Symptom:** SIGHUP to `run --coordinator` ended the job as `CANCELLED`.
- **Cause:** The cancellation was a shutdown hook, which the JVM runs for all three signals.
- **Fix:** A cluster's client handles SIGHUP itself: it reports `UNKNOWN` and exits with 4.
- **Rejected:** A direct call of `sun.misc.Signal` fails under `-Werror`, so it is reflective.
- **Cost:** None.
- **Test:** `CommandOutcomeTest.hangupLeavesTheJobOfAClusterRunning`.
