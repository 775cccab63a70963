# Errors named a wrong cause, and two valid files were refused

Script: `files-k38-wrong-error-cause`. Found by a model that tested the file readers.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A Spark file in the zone `GMT+8:00` was `CORRUPT_INPUT` | `ZoneId` needs two digits | Pad the offset, as Spark does. A zone that stays unknown is `TABLE_UNSUPPORTED` | `ParquetValueTest.rebasesLegacyTimestampsInTheWritersZone` |
| A symbolic link loop was `STORE_UNAVAILABLE` | The JDK has no exception class for `ELOOP` | It is a path error | `FileStoreTest.reportsALinkLoopAsAPathError` |
| 200,000 empty gzip members were `SQL_UNSUPPORTED` | `GZIPInputStream` recurses per member, and the planner attributed the stack overflow to the script | A loop replaces the recursion | `GzipMemberTest` |

No cost. The general case is open: a defect that throws an untyped exception in a decoder is still reported as `CORRUPT_INPUT`,
because malformed bytes raise the same exceptions.
Classifying by the class that threw was considered and not built: Lineal's own decoders rely on bounds checks to find malformed bytes, so damaged files would become `INTERNAL`.
Both messages quote the exception. One untyped exception of a store had [a cause of its own](../storage/s3-response-without-cause.md).
`RemoteStoreTest.reportsADefectOfTheStoreAsInternal` and `reportsADefectOfADecoderAsInternal` show the open cases, and are expected to fail.
A later review for 0.4.1 built nothing. The first test's store raises an `IllegalArgumentException`, as a malformed reply can. Calling that `INTERNAL` would fail a job that a retry saves.
