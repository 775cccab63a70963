# An INSERT beside a swap had an unknown outcome

A lead of a model tester.

- **Symptom.** A swap renamed `t` between the decision of an `INSERT` and its request. The job failed with `OUTCOME_UNKNOWN`, and one with several tables with `TRANSACTION_BLOCKED`.
- **Cause.** The revocation looked only at the name, whose new table proves nothing about the request.
- **Fix.** It searches the namespace for the table's UUID, and revokes the commit there. The job fails with `COMMIT_CONFLICT`, or `TABLE_NOT_FOUND` if the name is free, and has changed nothing.
- **Rejected, by reasoning.** Publishing to the renamed table would complete every transaction. But a script that has copied `t` and then swaps the names would lose the confirmed row.
- **Cost.** Only a revocation whose table has left its name pays: a listing, and up to 200 loads for each search.
- **Limits.** The outcome stays unknown if the table was dropped, is in another or a larger namespace, or has the commit already. A transaction that has published a table still blocks, which is a known issue.
- **Test.** `ReusedNameTest.commitThatASwapOvertakesFailsDefinitely`. `RestCommitTest` had hidden a table by a rename, and now moves it to another namespace.
