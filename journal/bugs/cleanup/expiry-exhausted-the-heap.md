# An expiry exhausted the heap of each leader

Script: `review-15`. Found by a model tester.

- **Symptom.** An expiry of a table with 1 million files killed leaders with a heap of 256 MiB.
- **Cause.** Several collections held the URI of every file, and each snapshot cached its manifest list.
- **Fix.** Manifests are streamed, files are deleted in batches, and only 64-bit hashes of names are kept. Beyond a sixteenth of the heap, the manifests are read in passes, each for a range of the hashes. A collision can only keep a file. The script's job now succeeds on that heap.
- **Remaining.** The heap still grows with the number of manifests, and with the records of the jobs whose files expire.
- **Cost.** One pass per 2 million manifest entries and GiB of heap, and one more read of the expired manifests.
- **Test.** `TableMaintenanceTest.expiryBeyondItsBudgetDeletesEachExpiredFileOnce`.
