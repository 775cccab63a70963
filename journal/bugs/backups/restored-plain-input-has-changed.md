# A restored plain file counts as changed (open)

Row R73, from the manual's limits.

- **Symptom.** A pending job that reads a restored local file fails with `INPUT_CHANGED`. So does one whose input gets a `chmod` or a hard link. Nothing is published, and its key runs again.
- **Cause.** A local file's version includes its change time, which no program can restore.
- **Rejected.** Ignoring the change time if the mode, the link count or the inode differs: `cp -p` of another content with the same size would then pass, and a job could mix two contents. A digest at planning would read every input twice.
- **Test.** `FileStoreTest.restoredFileKeepsItsVersion` is an expected failure.
