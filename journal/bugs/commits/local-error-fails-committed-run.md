# A local error after the commit replaced the exit code

- **Scripts:** `clients-4-run-exits-nonzero-after-commit`, `operator-6-full-report-disk-fails-committed-run`,
  `load-1-scratch-error-fails-committed-run`.
- **Found by:** Models that tested the clients, the operator's tools and the cluster under load.
- **Symptom:** `run` exited with 1 or 2 after its commit, when the report, the rows or the deletion of the scratch directory
  failed. A retry appended twice.
- **Cause:** These steps ran before the exit code was taken from the status, and their exceptions replaced it.
- **Fix:** `ExitCodes.reportOutcome` runs the writers of all commands. If one fails after a commit, the code is 4, and a message
  says that the tables are committed. `Engine.runAndClose` only warns. A repeated keyed run that has committed exits with 0
  without the rows.
- **Rejected:** Exit code 0 for lost rows would let a pipeline use a truncated result.
- **Cost:** None.
- **Test:** `CommandOutcomeTest.lostOutputOfACommittedJobIsAnErrorButNoFailure`,
  `repeatedStandaloneRunSucceedsWithoutTheRowsOfItsQuery` and `failureToStopTheEngineKeepsTheExitCode`.
