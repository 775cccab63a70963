# A script with 200 partition overwrites was refused for its nesting

Found by a model tester, and a known issue of 0.4.0.

- **Cause:** each overwrite anti-joined the earlier rows with its own partitions.
- **Fix:** an overwrite whose `PARTITION` constants differ from those of all earlier ones only adds its rows. Any other static overwrite filters the earlier rows, without a join.
- **Rejected:** the filters alone, which are quadratic in the statements: 365 took 11 s on a loaded machine.
- **Cost:** None.
- **Later:** dynamic overwrites without constants were [fixed too](../tables/many-partition-overwrites.md).
- **Tests:** `WriteStatementTest.overwritesHundredsOfPartitionsInOneScript`.
