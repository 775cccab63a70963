# A backup compared the times of two clocks

Found by a model that reviewed the [cut](../../backup.md).

- **Symptom.** With one store's clock behind another's, a backup had a commit to the first store without an earlier one to the second.
- **Cause.** One modification time was the instant of the cut in all stores.
- **Fix.** `StoreClocks` compares a time only with readings of its own clock. Each S3 server and each file system that is not known to be local has one. Between the two listings, the backup reads all clocks by probe objects until the coarsest ticks. That tick is the instant, and the readings around it bound the other clocks. An object between its clock's bounds repeats the cut, unless it is a staged file. A clock without a writable probe has no bounds, so its store must have no commit between the listings.

| Option | Why not |
| --- | --- |
| Two equal listings, which need no clock | Never seen under load |
| A change in at most one store between the listings | The same, for a state and a warehouse in two stores |
| Subtract a measured offset | S3's times have whole seconds, so the error would exceed the skew of synchronized clocks |
| Order by causality | A commit does not name the commits that its user had seen |

- **Cost.** None with one clock, apart from one `stat` per local directory. Otherwise at least three probes per clock and attempt, of three requests each, and up to a second of them for a clock with whole seconds. A read-only backup of a busy server, with its output and its state elsewhere, can now fail with `INPUT_CHANGED`. Not timed. The nodes behind one endpoint still count as one clock.
- **Test.** `BackupClockTest`. It replaces a test that set the times of files in the warehouse's own file system, which no clock can do. It shifts the times of a MinIO server in both directions instead.
