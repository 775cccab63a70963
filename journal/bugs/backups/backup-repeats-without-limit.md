# The backup copied a changing log without a limit

No script: a model that read the manual had the lead, and a `tar` that always reports a change reproduced it. It was not seen on a cluster.

- **Symptom.** The documented script never ended, so no monitor reported the missing backup.
- **Cause.** Its `until tar` loop had no bound.
- **Fix.** It exits with 2 after 10 minutes. A number of attempts would end too soon for a small log.
- **Test.** `BackupTest.logThatAlwaysChangesFailsBackup`.
