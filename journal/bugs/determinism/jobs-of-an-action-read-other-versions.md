# The jobs of one action read other versions

Scripts: `connect-14`, `review-5`. Found by a model tester.

- **Symptom.** Beside another writer, `observe` described other rows than were written, and `tail` returned rows of no version.
- **Cause.** Each job pinned its own snapshots and clock.
- **Fix.** They share `SharedInputs`. [the design note](../../dataframe-identity.md) has the rejected options.
- **Cost.** An action that reads further tables in a later job can start again.
- **Test.** `ActionTest` in `test_identity.py`.
