# An imported file was replaced between two scans

Found by a model tester (`review-3`). The keys of a left join came from the new file and its matches from the old one.

**Cause.** Iceberg's files were pinned without a version, as immutable. A file from `add_files` still belongs to the program that wrote it.

**Fix.** In a table with a name mapping, which every import sets, the planner pins the version of each file that Lineal did not write. Any read of a replaced file then fails with `INPUT_CHANGED`. For other files, [row counts](../../row-counts.md) compare the two scans.

| Option | Why not |
| --- | --- |
| Pin every Iceberg file | One request per file of a table with 2 million, for files that no writer replaces |
| Compare the modification time with the submit | It depends on clocks |
| Compare a digest of the footers of both scans | The input cache can serve the old footer with new pages, and a lookup skips files |

**Cost.** One request per imported file that a scan reads, 64 at a time.

**Tests.** `ForeignEngineTest.pinsTheVersionOfAnImportedFile`, `ScanPairTest`.
