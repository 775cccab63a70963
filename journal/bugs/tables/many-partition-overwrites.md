# Hundreds of partition overwrites exceed the nesting limit

A lead of a model that tested the product, reproduced by another; there is no script.

- **Symptom.** 365 statements `INSERT OVERWRITE t PARTITION (d = N)` are refused at submit: "A stage nests 743 operators and functions; the limit is 400". 100 succeed, and so do 365 with a `COMMIT` after every 100.
- **Cause.** The statements become one write, in which each adds two levels above the rows of the earlier ones.
- **Fix.** Overwrites with constants [need no join](../sql/hundreds-of-partition-overwrites.md). Dynamic overwrites are associative, so `CombinedWrites` merges each 16 consecutive ones, and then each 16 of those, into one.
- **Cost.** Each level of merging stores the rows once more. Up to 16 statements have the plan that they had.
- **Not built.** One window over the union of all statements, which would put each table partition in one task.
- **Tests.** `WriteStatementTest.overwritesHundredsOfComputedPartitionsInOneScript` and `theLastOfManyOverwritesOfAPartitionWins`.
