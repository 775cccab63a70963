# A truncated manifest dropped rows

Script: `operator-2-truncated-manifest-drops-rows-and-verifies`. Found by a model that tested the operator's tools.

- **Symptom.** Queries returned half of the rows or none, and `verify` passed.
- **Cause.** Avro's reader takes an incomplete block for the end of the file.
- **Fix.** `StoreFileIO`, through which Iceberg's own readers go too, checks each block's sync marker, and a manifest's entries against the counts in its list, or its length if those are absent. A list is checked against the snapshot's totals.
- **Rejected.** Failing on any wrong length or total, which the specification does not make binding on readers and which other tools may leave stale. A shortfall is accepted if the list ends with a partial block, which a writer emits only last.
- **Cost.** One pass over the block headers, without decompression.
- **Test.** `TableMaintenanceTest.everyTruncationOfAManifestOrManifestListIsDetected`.
