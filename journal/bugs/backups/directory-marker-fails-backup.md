# A directory marker failed each backup from S3 to a local directory

Script: `operator-32`. Found by a model tester.

- **Symptom.** `Cannot write file:///backup/warehouse/...`. A marker alone also made `--output` "not empty".
- **Cause.** The empty object `warehouse/sales/` was copied as a file.
- **Fix.** It is recorded as a directory, and restored as a directory or a marker.
- **Test.** `BackupCutTest.copiesDirectoryMarkersAsDirectories`.
