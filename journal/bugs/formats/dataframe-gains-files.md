# A DataFrame of a directory gained files

Script: `user-2`. Found by a model tester.

- **Symptom.** A file that arrived between two actions was recorded as loaded, but its rows were not in the table.
- **Cause.** Each job listed the path again.
- **Fix.** The session stores a reader's first listing. See [the design note](../../dataframe-identity.md).
- **Cost.** Two writes to the state directory per reader, and a complete listing at its first use, even with a partition filter.
- **Test.** `ListingTest` in `test_identity.py`.
