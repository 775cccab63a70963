# A flipped bit in a manifest dropped rows, and `verify` passed

Script: `ops-4-flipped-manifest-bit-drops-rows`. Found by a model that tested operations.

- **Cause:** Avro's `deflate` codec has no checksum, and pruning trusts bounds and partition values.
- **Fix:** the sync marker of each manifest and manifest list, which Avro leaves to the writer, is `lineal-crc-1` and the CRC32C of all other bytes. Every read checks it.
  `verify` also compares the field ids of a snapshot's schema with the copy in the header of the manifests that the snapshot added.
- **Rejected:** the codecs with a checksum. They omit the header, which has field ids, and release 0.2.0 cannot read `snappy`. A checksum in the consistency record would serve only `verify`.
- **Cost:** one CRC32C for each read; sizes and codec are unchanged.
- **Open:** existing manifests have no checksum. `metadata.json` got [its own](damaged-metadata-file.md) later.
- **Tests:** `TableMaintenanceTest.changeOfAnyByteOfAManifestIsDetected` and `verifyFindsAChangedFieldIdInAFileWithoutAChecksum`.
