# Hundreds of partition overwrites exceed the nesting limit (open)

A lead of a model that tested the product, reproduced by another; there is no script.

- **Symptom.** 365 statements `INSERT OVERWRITE t PARTITION (d = N)` are refused at submit: "A stage nests 743 operators and functions; the limit is 400". 100 succeed, and so do 365 with a `COMMIT` after every 100.
- **Cause.** The statements become one write, in which each adds two levels above the rows of the earlier ones.
- **No fix.** Flattening them changes how writes are combined. It was not attempted, for lack of time to test it.
- **Test.** `WriteStatementTest.overwritesHundredsOfPartitionsInOneScript`, expected to fail.
