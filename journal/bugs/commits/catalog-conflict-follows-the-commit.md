# A conflict of a rename or a view was found only after the job's other effects

Found by a model tester, with plain use.

- **Symptoms.**
  - `DROP TABLE live PURGE; ALTER TABLE staging RENAME TO live` dropped `live` and then failed, if another job had dropped or renamed `staging` while it waited. 6 of 6 tries.
  - Of two overlapping runs of `CREATE VIEW IF NOT EXISTS ...; INSERT ...`, the second published its rows and then failed with `COMMIT_CONFLICT`. 7 of 7.
  - Two renames of one view both succeeded, and a rename restored a dropped view. 4 of 4.
  - `ALTER NAMESPACE` restored a dropped namespace of a directory. 3 of 3.
- **Cause.** Each change of the catalog checked its own condition when its turn came, after the commits. A view's rename and a directory's alteration had no condition of existence.
- **Fix.** `ChangePreconditions` holds the conditions, and checks all of them before each transaction's decision, or before the first change of a job without one. Each step repeats its own check. A view that already has the job's definition is no conflict.
- **A mistake in the fix,** found by another tester. It compared the planned definition with the stored one, which widens `TINYINT` and gives a view without inputs a time. Such backfills still failed, some after their commit. Both sides are now compared in their stored form.
- **Rejected.** Accepting an equal definition also for the copy of a renamed view: two overlapping swaps would both succeed and count as one. Making the renamed table join a transaction: that needs the permission to write it, and does not cover views.
- **What stays.** A catalog has no request that changes several names atomically. A conflict in the milliseconds between the check and the step still follows the commit, and the error lists what is applied. A job without a transaction is checked only in its first attempt, because a later one cannot tell its own steps from another job's.
- **Cost.** Per transaction, one load for each changed view or altered namespace, and two for each rename. Jobs without such statements make none. Not timed.
- **Tests.** `CatalogConflictTest`, `RestCatalogConflictTest`.
