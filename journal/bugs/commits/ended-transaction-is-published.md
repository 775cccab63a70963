# A withdrawn or abandoned transaction was published

Scripts: `review-1` and `review-12`, found by a model tester.

- **Symptom.** A paused second cluster created a table whose files cleanup had deleted. `transaction abandon` reported no published table beside a job that had published both.
- **Cause.** Cleanup deleted the handover object, which the paused process claimed anew. The command could put no marker in a missing table, and overwrote the outcome.
- **Fix.** Cleanup keeps a transaction whose handover is shared, and whoever claims the handover then checks that the decision still exists. The command claims the outcome with put-if-absent, fences each missing table, and reports what the tables then have. In a directory the fence is a dropped table under the creation's version number.
- **Cost.** One read for a process that publishes a single table for another.
- **Test.** `OverlappingTransactionsTest`.
