# A delayed version and a delayed hint restored a dropped table

Found by a model tester.

- **Symptom.** A gateway answered the PUTs of `v1.metadata.json` and `version-hint.text` with 504, and forwarded them after `DROP TABLE`. The table was listed, `CREATE TABLE` failed, and queries failed with `INPUT_CHANGED`.
- **Cause.** A version at or below the `_dropped-vN` marker counted as restored if there was a hint.
- **Fix.** It must also have the manifest list of at least one snapshot, which the drop deletes and a restore brings back. Only a directory whose last version is that low pays for the check.
- **Rejected, by reasoning.** A restore copies the same bytes as the delayed requests, so no content of the hint can tell them apart. Requiring a new marker would break the documented restore by copying files.
- **Limit.** For the same reason, a table without snapshots still returns, empty and usable. That is a known issue.
- **Test.** `DroppedDirectoryTest.delayedVersionDoesNotRestoreTheTable`. The earlier test of a restore wrote only the version and the hint, which is this bug's state. It now restores all files, and reads the rows.
