# `ALTER TABLE` applied to a table that another job had dropped and created

Scripts: `lake-9`. Found by a model tester.

- **Cause:** a drop and a creation in one commit keep the UUID, and only a write compared field ids.
- **Fix:** that commit stores its sequence number in `lineal.recreation-sequence-number`. A commit conflicts if the number is later than the last one that its job knows, and so does a rename. That commit also no longer lists the old files for the next expiry if the table had `gc.enabled=false`, because a copy may share them.
- **Rejected:** testing whether the planned schema id still exists. The job's own earlier commits, and an expiry, also remove schemas.
- **Cost:** None.
- **Tests:** `StatementOrderTest.statementConflictsWithTheRecreationOfItsTable` and `expiryAfterARecreationKeepsFilesThatOtherTablesMayShare`.
