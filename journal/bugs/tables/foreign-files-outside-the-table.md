# Maintenance misjudged another engine's files outside the table

Found by a model that tested the operator's tools. The tests are in `TableMaintenanceTest`.

**`operator-9-verify-fails-for-directory-named-lineal`.** `verify` demanded a consistency record for Spark's files in `lineal-data`, because any directory with that prefix counted as a job's.
It now requires a job id in the name. Test: `onlyAFileInAJobDirectoryNeedsARecord`.

**`operator-10-expire-keeps-compacted-files-in-data-path`, open.** `expire` leaves Spark's files in an external `write.data.path`.
Deleting every expired file below that path was rejected, by reasoning: tables can share it, and a file that was imported from there has the same manifest entry.
The expected failure is `expiryDeletesAnotherEnginesFileInTheDataPath`.

**Orphan removal with `prefix_listing`, open.** It spares only files that Iceberg's metadata names. The one place for a record would be a snapshot's statistics file,
which other engines read as Puffin and replace, and which expires before the data files do. Accepting a file without a record would hide the loss of its checksum.
