# A restored query succeeded without its result

Script `tools-2-restored-query-succeeds-without-result`, from a model that tested the operator's tools.

- **Cause.** The manual's backup script omitted `results`, although the log names those files and a job never recomputes them.
- **Fix.** The script copies them, after the log. With an older backup, reading the result fails with an error.
- **Cost.** A backup holds the results of the last 10 minutes.
- **Test.** `BackupTest.backupHasTheResultFilesThatItsLogNames`.
