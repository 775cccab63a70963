# A state directory that was restored alone did not know later jobs

Script: `operator-49`, and rows R16 and R17. Found by a model tester.

- **Symptom.** After `restore --only state`, the key of a later job ran again and appended twice. An overwrite that had been cancelled after the backup ran, and replaced the rows of a later job.
- **Cause.** Only the lost log had the later keys and the cancellation.
- **Fix.** Such a restore lists the tables' directories. From each transaction that the backup lacks, it derives a history entry under the digest of its key. It closes the undecided transactions of a pending job that one of these [shows to have ended](restored-slow-job-fails.md).
- **Cost.** One listing of the tables.
- **A cancellation without a later commit** looked like a job that was still running. Keeping its `CLOSE` decision would leave a file for every failed job, against P3, and failing every pending job would withdraw the promise that it continues. The evidence is now the absence of a file: the backup writes a marker into each pending job's directory, and the job's cleanup deletes it (`PendingJobMarkers`). That costs two reads of the log per attempt at a cut.
- **A job without a marker** ran after all. The backup's user could not write its table, or would have created a local directory that the job cannot write, or the job was submitted during the last attempt, or the backup is one of 0.4.0. The restore marks an ended job in the state, which needs no access to its table, and the leader refuses its commits. Marking every job without a marker [broke a promise](restored-job-without-a-marker-fails.md).
- **A table outside the backup** got no marker, so its cancelled job ran too. It now gets one, and the index lists the markers.
- **A cancellation without its cleanup** left the marker, and [was fixed later](cancelled-job-keeps-its-marker.md).
- **A lost state (R16).** A coordinator without a record of its mounts takes an empty mount point for a new state directory. Listing the warehouse at each first start would delay it by minutes. Instead a snapshot's summary has the digest of its job's key, and a submit has loaded its tables anyway. A match counts if its transaction has this state's URI and precedes the log's first entry, so a key that this state has let expire stays free. [`/etc/fstab`](../mounts/start-without-the-mount.md) prevents most such starts. The key of a job without a remaining snapshot still runs again.
- **Why that row cannot be closed.** A coordinator on an empty mount point sees what a first start sees, and must start. The key of a job that wrote no table is only in the missing state, so the new cluster cannot know it. For a job whose snapshot has expired, the transaction's record remains. It could be found by reading the records of a table's earlier jobs, or by a permanent index object per keyed job. Every new cluster on an old warehouse would pay for the first, and every keyed job for the second; neither was built.
- **Tests.** `RestoredStateTest`, with an expected failure for each remainder.
