# A closed terminal cancelled a cluster's job

- **Scripts:** `clients-6-sighup-cancels-cluster-job`.
- **Found by:** a model that tested the clients.
- **Symptom:** SIGHUP to `run --coordinator` ended the job as `CANCELLED`.
- **Cause:** The cancellation was a shutdown hook, which the JVM runs for all three signals.
- **Fix:** `Termination` handles the signals itself. On SIGHUP a cluster's client reports `UNKNOWN` and exits with 4.
- **Rejected:** A direct call of `sun.misc.Signal` fails under `-Werror`, so it is reflective. A hook that halts at
  every exit, to keep the exit code, would skip the libraries' `deleteOnExit`; a test found no file that this left.
- **Cost:** None.
- **Test:** `CommandOutcomeTest.hangupLeavesTheJobOfAClusterRunning`.
