# `count(*)` succeeded on a deleted or replaced file

No script; a lead from a model's review of the design, reproduced in a unit test.

**Symptom and cause.** A scan without columns reads only the footer. With a footer of at least 32 KiB in `FooterCache` it made no
request, and returned the former row count where any other scan failed.

**Fix.** A cache hit reads the file's last 4 KiB at its pinned version, and compares them with the cached ones.

**Cost.** One small request per batch in such a file.

**Test.** `ParquetMetadataTest.cachedFooterDoesNotHideADamagedOrDeletedFile`.
