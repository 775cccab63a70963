# A restored job lost its submission key

A lead from reading, by a model that tested backups.

- **Cause.** A backup can list the keys before a job ends and the history after. A new leader saw the job's object and wrote neither, so the key was forgotten once the job left the log, and a repeated submit would run again.
- **Fix.** `JobHistory.persistJob` writes both objects if either is missing.
- **Cost.** One more request for each keyed job that a new leader checks.
- **Test.** `JobHistoryTest.restoresAKeyThatABackupHasMissed`, which failed before the fix.
