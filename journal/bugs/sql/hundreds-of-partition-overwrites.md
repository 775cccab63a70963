# A script with 200 partition overwrites was refused for its nesting

Found by a model tester, and a known issue of 0.4.0.

- **Cause:** each overwrite anti-joined the earlier rows with its own partitions.
- **Fix:** a static overwrite only filters them, because its rows are all in the partitions that it clears.
- **Cost:** The filters are quadratic in the statements: the test of 365 took 11 s on a loaded machine.
- **Open:** Dynamic overwrites still nest.
- **Tests:** `WriteStatementTest.overwritesHundredsOfPartitionsInOneScript`.
