# An applied drop was reported as failed

Script: `specs-21`. Found by a model tester.

- **Symptom.** With vended credentials, drops and renames applied, and their jobs failed with `ACCESS_DENIED` or `TABLE_NOT_FOUND`.
- **Cause.** Loading the transit name replaced the directory's credentials by a source for a name that then vanished. The job's last marker is written to that directory.
- **Fix.** A transit name registers no credentials, and a refused marker does not fail the job: without it, a rerun after a lost log is merely refused.
- **Remaining.** Credentials are renewed by the table's name, so a job that outlasts them after another's rename fails with `ACCESS_DENIED`.
- **Cost.** None.
- **Test.** `HostedCatalogTest.dropOutlastsAnOutageAndARevocationOfTokens`.
