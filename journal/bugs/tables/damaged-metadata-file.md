# A flipped bit in `metadata.json` was not noticed

No script: a model noted it after [the manifests' checksum](damaged-manifest-drops-rows.md), and a test reproduced it.

- **Symptom.** A query accepted a file with a flipped bit, which can change a field id or a column name. A commit whose own file was damaged counted as a lost race.
- **Cause.** Iceberg's JSON has no checksum.
- **Fix.** The last line of each `vN.metadata.json` is the CRC32C of the JSON text, as 32 spaces and tabs. Every read checks it. A flipped bit in that line only disables the check.
- **Rejected.** A field or table property: other engines and JSON tools would keep a stale value. A second file would not be atomic with the commit.
- **Cost.** 34 bytes per version. An edit of the text, as with `sed`, must delete the last line, which the error says.
- **Not covered.** Files that other engines, REST catalogs and earlier releases wrote.
- **Test.** `TableMaintenanceTest.flippedBitOfAMetadataFileIsDetected`.
