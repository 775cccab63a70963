# A job committed its `DROP TABLE`, and skipped its `RENAME TO`

**Found by** a model, following a model tester's lead from [the unpublished export](delete-published-without-its-export.md).

**How it showed.** `DROP TABLE a; ALTER TABLE b RENAME TO a` left no table `a` in two cases, and the error did not mention the rename. The rows stay in `b`.

| Case | Cause | State |
| --- | --- | --- |
| The store refuses an export of the same script | The catalog update ended at its first failure | Fixed: it applies the other changes, and then fails. Cleanup repeats the export |
| The job ends with a blocked transaction, which a later job completes | Only the running job applies catalog changes | Open. The error now lists them |

Two fixes of the second case were designed and not built. If the process that completes the transaction renamed tables, nothing would fence it against a paused
leader, whose repeated rename can undo a later job's. If cleanup did, it would need a durable record of its completion: it deletes the job's progress
objects, and the transaction's directory may be unwritable after a rename. Exports need neither, because their staging table orders and fences publishers.

**Cost.** None for a job that succeeds.

**Tests.** `DecidedRenameTest`.
