# A restored table lacked its files in another directory

A model tester found two restores that exited with 0, after which each query failed with `INPUT_CHANGED`.

**Only the warehouse was restored,** and an expiry had deleted the table's files in an included directory since.

- **Cause.** The restore looked only at the directories that it wrote.
- **Fix.** `ExternalFiles` lists what the restored tables name in the kept directories, and the restore adds the missing files. That includes the tables of a REST catalog. A directory that has only such files can still be restored later.
- **Rejected.** A refusal would leave only a restore of both directories, which undoes the later commits of other tables.
- **Wrong guess.** Reading a catalog's tables from the backup was not enough: a catalog may keep its metadata files to itself. Those tables are loaded after their registration.
- **Cost.** A partial restore reads the restored tables' manifests, and looks up each external file; not timed.
- **Tests.** `BackupFilesTest.restoreOf*` and `partsAreRestoredOneAfterAnother`.

**The backup had reached the files through a link** in the warehouse, but the table named them by the link's target.

- **Cause.** The check accepted any path to the same directory, although a restore replaces the link by a directory.
- **Fix.** Another path counts only if the listed one has no link below its root. Otherwise the backup asks for `--include`.
- **Test.** `BackupFilesTest.dataThatOnlyALinkReachesFailsBackup`.
