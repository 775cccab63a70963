# A state directory that was restored alone did not know later jobs

Script: `operator-49`, and rows R16 and R17. Found by a model tester.

- **Symptom.** After `restore --only state`, the key of a later job ran again and appended twice. An overwrite that had been cancelled after the backup ran, and replaced the rows of a later job.
- **Cause.** Only the lost log had the later keys and the cancellation.
- **Fix.** Such a restore lists the tables' directories. From each transaction that the backup lacks, it derives a history entry under the digest of its key. It closes the undecided transactions of a pending job that one of these [shows to have ended](restored-slow-job-fails.md).
- **Cost.** One listing of the tables.
- **A cancellation without a later commit** looked like a job that was still running. Keeping its `CLOSE` decision would leave a file for every failed job, against P3, and failing every pending job would withdraw the promise that it continues. The evidence is now the absence of a file: the backup writes a marker into each pending job's directory, and the job's cleanup deletes it (`PendingJobMarkers`). That costs two reads of the log per attempt at a cut.
- **Remaining.** There is no marker if the backup's user cannot write the table, or would create a local directory that the job cannot write, or if the job is submitted during the last attempt. It also stays if the state is lost before the cleanup. The tables and the backup are then the same with and without the cancellation, so no restore can tell.
- **A lost state (R16).** A coordinator without a record of its mounts takes an empty mount point for a new state directory. Listing the warehouse at each first start would delay it by minutes. Instead a snapshot's summary has the digest of its job's key, and a submit has loaded its tables anyway. A match counts if its transaction has this state's URI and precedes the log's first entry, so a key that this state has let expire stays free. [`/etc/fstab`](../mounts/start-without-the-mount.md) prevents most such starts. The key of a job without a remaining snapshot still runs again.
- **Tests.** `RestoredStateTest`, with an expected failure for each remainder.
