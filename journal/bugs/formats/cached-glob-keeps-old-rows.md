# A cached glob kept its rows after a write

Script: `connect-2`. Found by a model tester.

- **Symptom.** The session's own overwrite did not discard a cache of `sales/2027-*`, of a path with a comma, or of `t.snapshots`.
- **Cause.** Sources were compared as text, after a split at commas.
- **Fix.** A table lists its locations, and `Globs.mayBeWithin` matches them by segment.
- **Test.** `test_a_write_discards_the_cached_rows_of_each_pattern` in `test_identity.py`.
