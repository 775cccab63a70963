# A gateway's status decided whether a table exists

Found by a model tester.

- **Symptom.** A gateway answered one load of the missing table `v` with HTTP 400, and `CREATE OR REPLACE VIEW v` failed with "'v' is a table, not a view".
- **Cause.** The planner took the code `TABLE_UNSUPPORTED` for an existing table that it cannot read. Four other places drew conclusions from that code or from `TABLE_NOT_FOUND`: the check for a stored table, `SHOW TABLE EXTENDED`, Spark Connect's `tableExists`, and a backup's check of files.
- **Fix.** They ask `LinealException.provesState`, which is false for a gateway's reply. The statement fails with that reply. No request is added.
- **Rejected, by reasoning.** With the code `STORE_UNAVAILABLE`, a commit behind a misconfigured gateway would be repeated without its limit of 20 s.
- **Test.** `CatalogReplyTest.replyOfAGatewayDoesNotShowWhetherATableExists`.
