# A refused creation had an unknown outcome

Row R64 of the known bugs. Found by a model tester.

- **Symptom.** A REST catalog that refused a new table's commit gave `OUTCOME_UNKNOWN`, and the files stayed.
- **Cause.** The refused request counted as one that may publish the table, although it names only a transit table.
- **Fix.** It is not counted, so after the usual 20 s the owner withdraws its transaction with the catalog's message.
- **Failed.** Taking the catalog's 400 for final, as the earlier expected failure demanded, contradicts `errorBodyDoesNotDecideAForwardedCommit`. That test stays, and the other now asserts the job's outcome.
- **Remaining.** Without renames the request names the table itself, and cannot be revoked.
- **Cost.** None.
- **Test.** `RestCommitTest.creationThatTheCatalogRejectsIsAborted`.
