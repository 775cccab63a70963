# An export to a parent makes a partition's export report an unmount (open)

Found by a model tester, with plain use: 11 of 48 overlapping pairs on a local directory.

- **Symptom.** The export to `DIR/p=0` says that `DIR` was unmounted, and fails after 20 s or more with `TABLE_NOT_FOUND` or `OUTCOME_UNKNOWN` instead of `COMMIT_CONFLICT`. `DIR` has the parent's complete export.
- **Cause.** The partition's staging table is in `DIR`, so its job pins `DIR/.lineal-volume`. The parent's exchange replaces `DIR` with that file and the staged files.
- **Not built.** Copying the identity file into the new directory would remove the message. But the identity is also what tells the job that its staged files are gone, so it could then commit without them. A sound fix keeps a partition's staging table outside the exchanged directory, which changes where exports are stored.
- **Test.** `NestedExportTest.partitionConflictsWithTheExchangeOfItsParent`, expected to fail.
