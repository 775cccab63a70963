# Overlapping jobs committed before the conflict of their view

Found by a model tester, with plain use, after [the check before the commit](catalog-conflict-follows-the-commit.md).

- **Symptom.** 14 overlapping jobs each wrote one day, and replaced one view with a query for that day. Of 56 jobs in 4 rounds, 4 succeeded, 48 failed without effect, and 4 failed with `COMMIT_CONFLICT` after publishing their rows.
- **Cause.** The leader starts the next commit to a table as soon as one has ended. So the next job's check precedes the first job's change of the view regularly, not by coincidence.
- **Fix.** `NameClaims` holds the names of a job's views and renamed tables from its last check to its end. Another job with a different change of one of them repeats its check until then. Equal definitions do not wait.
- **Rejected.** Failing the second job at once: the first may still fail. Making jobs without writes wait too: a repeated catalog update is no longer a first attempt, and loses its checks.
- **What stays.** Other leaders, standalone runs and jobs without writes do not see a claim, which is a known issue. A claim expires after a minute, so that a blocked job holds up no others.
- **Cost.** No request without a conflict. A waiting job repeats its check every 500 ms.
- **Test.** `RestCatalogConflictTest.jobDoesNotCommitBetweenTheCommitAndTheChangeOfAnother`.
