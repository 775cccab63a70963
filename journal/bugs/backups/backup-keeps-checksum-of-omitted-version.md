# A backup kept Hadoop's checksum of a version that it omitted

Script: `operator-7-restored-crc-file-makes-table-unreadable-in-spark`, found by a model that tested the operator's tools.

- **Symptom.** Spark could not read a restored table after Lineal's next commit.
- **Cause.** Spark had committed during the backup, which omitted that version but not its `.crc` file. The next commit reused the version's name.
- **Fix.** The backup omits the checksums of versions and of the version hint. Hadoop reads a file that has none.
- **Test.** `BackupTest.commitsDuringTheTraversalAreNotBackedUpOutOfOrder`.
