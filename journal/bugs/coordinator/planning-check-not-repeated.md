# A check at planning was not repeated on the commit's base

Script: `commits-9-branch-created-during-replace-reads-null`. Found by a model that tested commits.

- **Symptom.** A branch that was created during `CREATE OR REPLACE` read a retyped column as NULL.
- **Cause.** Only `WritePlanner` looked for branches.
- **Fix.** `ConflictChecker` repeats the check. Going through the other planning checks found three more: a dropped column could return in a branch, a write could go to another table of the same name, and a new table could hide files that had appeared in its directory.
- **Remaining.** No REST requirement says that no other branch exists, so one created between the preparation and the POST is ordered after the replacement.
- **Cost.** A few store requests when a table is created.
- **Test.** `SerializableWriteTest`.
