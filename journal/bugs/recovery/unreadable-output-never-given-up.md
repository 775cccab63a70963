# Unreadable output was never given up, or the wrong worker was blamed

Found by a model that reviewed the design, and by models that ran stress tests and checked histories.

The leader gives a source up when all batches of a stage report silent waits and the holder cannot upload. Each bug hid one of those signals.

| Script | Symptom | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| `stress-3-unreadable-local-segment-never-recomputed` | Retries until `NO_PROGRESS` | A local read reported no wait | It is a transfer from the worker itself, repeated while that is listed | `ShuffleFailureTest.reportsAnUnreadableLocalSegmentAsAWaitAndReadsItOnceItRecovers` |
| `stress-2-unreadable-broadcast-never-rolls-back` | No rollback with two slots | A batch that waited for a shared table reported no wait | It reports the builder's waits, and can be cancelled | `WorkerTest.reportsTheWaitOfEveryBatchThatSharesAnUnreadableBroadcast` |
| `history-5-one-hung-disk-stalls-and-fails-job` | `NO_PROGRESS` | As the first, and a blocked upload never failed | An upload fails after 10 s in one disk read | `ShuffleFailureTest.failsTheUploadsOfADiskThatDoesNotAnswer` |
| `leads-6-relay-to-paused-worker-causes-rollback` | A healthy owner was given up | A relay's silence was charged to the owner for 30 s | It is charged to nobody, and the reader returns to the owner after 2 s | `ShuffleFailureTest.returnsFromAPausedRelayToTheOwnerBeforeTheConnectionTimeout` |
| None | By reading: an EIO within a response | Each retry's bytes ended the silence | From the third try, only new bytes count | `ShuffleFailureTest.countsASourceThatAlwaysFailsWithinItsResponseAsSilent` |

Two designs were rejected without a run. Counting EACCES or EIO as damage would delete a last copy on an error that may pass (invariant 8).
A leader's timeout for uploads cannot tell a hung disk from a large segment on a slow store.

**Cost.** A worker that cannot open its own nondeterministic segment for about two leases now causes a rollback, as it did for remote readers. The pages of failed tries stay in the fetch buffer until the batch ends.
