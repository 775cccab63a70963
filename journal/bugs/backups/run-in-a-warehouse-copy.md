# A run in a copy of a warehouse cleans the original

Script `operator-1-run-in-warehouse-copy-deletes-original-files`, from a model that tested the operator's tools.

A copy that was taken during a standalone run has that run's log and an unlocked lock file. The next run in the copy took it for a
killed run, and deleted the job's files at the logged locations, which are in the original.

Version 2 of a run's heartbeat holds the run directory's URI, and a directory that is not the one it names is left alone. It stays
in the copy, where it becomes valid again if the copy is restored to the original path. Such a restored log, and a heartbeat of
version 1, are harmless because cleanup needs the table's own evidence.

Test: `StandaloneTest.runInACopyOfTheWarehouseLeavesTheOriginalsLiveRunAlone`.
