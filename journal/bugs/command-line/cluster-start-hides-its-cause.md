# `cluster start` hid the cause of its failure

Found by a model tester.

- **Symptom.** A taken or invalid `--connect-port` gave `INTERNAL`. On the state of a later release, the command waited 180 s and named no cause.
- **Cause.** Every exit of a child was `INTERNAL`. A coordinator that cannot read the job log stays alive, and only logs that.
- **Fix.** `StartLog` reads what the child has logged since this start. It takes the code of an exit, and ends the wait when the election reports `STORE_UNSUPPORTED`.
  The coordinator itself still retries, so that nothing changes for a standby during an upgrade.
- **Test.** `ClusterStartFailureTest`.
