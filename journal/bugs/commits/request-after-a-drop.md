# Late requests restored or destroyed a dropped table's directory

Scripts: `history-27`, `history-29`, `history-32` and `history-33`, found by a model tester; and row R6.

- **Symptom.** A dropped table returned without its files, or as a plain table of one row. A check deleted the only version of its successor.
- **Cause.** `DROP TABLE` deletes the versions, so put-if-absent succeeded again. A creation chose its number when it was sent, the hint was written from an old listing, and a predecessor with another UUID always counted as the valid table.
- **Fix.** Versions up to `_dropped-vN` are ignored, unless they have a hint or another engine wrote them. A creation takes the number that was free at its load. The hint's writer lists again, and deletes a hint without a table. A version that follows a drop never counts as delayed. No thread sends a commit once its job has ended.
- **Rejected.** Emptied versions would refuse the request itself, but Spark's `hadoop` catalog could then never create the table again. Ignoring all low numbers would hide its table, or a restored one.
- **A rename over a version (R6).** That catalog writes a temporary file, checks the version, and renames. If its check preceded Lineal's write, the listing that follows has the file, or the rename is done. Lineal deletes the file, and reads its own version again; on S3 only if it saw such a file or another size.
- **What remains.** Other engines see a late version until a cleanup pass of its job deletes it, or, if none follows, until the next table is created. An S3 copy that has already read its source can still replace a version. R6 was tested with files, and not with Spark.
- **Cost.** One local read per commit. A creation saves two listings.
- **Tests.** `DroppedDirectoryTest`, `StaleRequestSweepTest`.

## Why the delayed copy cannot be fenced

That catalog's rename is an S3 `CopyObject` without a condition. Once the server has read the source, deleting it has no effect, and no state of the destination makes an unconditional write fail. The copy can end after Lineal's last request, and Lineal cannot see that it is in flight. Only a bucket policy that requires conditional writes, or a catalog, excludes it.
