# A write probe outside the table's directory stayed

Row R69 of the known bugs. Found by a model tester.

- **Symptom.** A coordinator that was killed during a probe of a warehouse, a `data_directory` or a REST table left a file of 1 KiB.
- **Cause.** Cleanup listed only the directory of a warehouse's table.
- **Fix.** It also looks for probes in those three (`WriteProbeCleaner`).
- **Cost.** One more listing per cleanup pass for each of them.
- **Test.** `DirectoryCommitTest.cleanupDeletesAWriteProbeInTheWarehouse`.
- **Not fixed.** The row's other half: an expiry keeps another engine's files in a `write.data.path` outside the table. Nothing tells them from imported files there, and the manual promises never to delete those.
