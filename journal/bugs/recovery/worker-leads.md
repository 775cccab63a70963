# Leads about workers

Found by models that read the design or ran stress tests. None has a script.

| Lead | Result | Test |
| --- | --- | --- |
| Isolation with every worker reserved | Reproduced: the reservation waited for a reader, and the reader for a repair that no worker could run. Such a repair now runs on the reserved worker | `CrashIsolationTest.aReservedWorkerRunsTheRepairThatItsOtherBatchesWaitFor` |
| Timers share the common pool with user code | Reproduced: with that pool blocked, a cancelled batch kept its slot. The watchdog, the upload timeout and repeated deletions now start a thread each | `UserCodeWatchdogTest` |
| Uploads and peer copies ignore the memory copy | Reproduced for a peer copy. Both now use it | `ShuffleFailureTest.copiesASegmentFromMemoryOnceItsFileIsDamaged` |
| An exception in the prefetch of the next batch loses a report | It needs a second defect, and was not reproduced. The prefetch now leaves every runtime exception to its batch | None |
| Softly referenced caches count as live data | True by reading. `Heap` now clears them before it refuses | `HeapExhaustionTest`, `soft_cache` |
| An I/O error in the middle of a segment | Already fixed, in [unreadable output](unreadable-output-never-given-up.md). Shown with a mock server, not with a real disk | `ShuffleFailureTest.countsASourceThatAlwaysFailsWithinItsResponseAsSilent` |
| ELOOP and EMFILE are `DISK_FULL` | The code is the documented one, and the message now gives the right remedy; see [full disk](full-disk-stops-cluster.md) | `DiskSpaceTest` |
| Exits with `dense_rank` and `EXCEPT ALL` | No exit in 6 runs of 5 queries, on 1.2 to 12 million rows in one partition, with heaps of 128 and 256 MiB. One `EXCEPT ALL` with `explode` fails with `OUT_OF_MEMORY` on 128 MiB, when the sort's buffer doubles, and succeeds on 256 MiB | None |
| `split()` of rows of 30 to 60 KB gives `OUT_OF_MEMORY` | Not reproduced by two queries over 8,000 such rows on 512 MiB, after the fix for soft references. They were not run before it | None |
| A small worker that joins late dies on a big plan | Reproduced and [fixed](late-worker-dies-of-plans.md) | `ResourceLimitTest` |
