# A state directory that was restored alone did not know later jobs

Script: `operator-49`, and rows R16 and R17. Found by a model tester.

- **Symptom.** After `restore --only state`, the key of a later job ran again and appended twice. An overwrite that had been cancelled after the backup ran, and replaced the rows of a later job.
- **Cause.** Only the lost log had the later keys and the cancellation.
- **Fix.** Such a restore lists the tables' directories. From each transaction that the backup lacks, it derives a history entry under the digest of its key. It closes the undecided transactions of a pending job that one of these [shows to have ended](restored-slow-job-fails.md).
- **Cost.** One listing of the tables.
- **Remaining.** A cancelled job after whose end its cluster has committed nothing looks like one that was still running. Keeping its `CLOSE` decision would leave a file for every failed job, against P3, and failing every pending job would withdraw the promise that it continues.
- **Remaining (R16).** A coordinator without a record of its mounts takes an empty mount point for a new state directory. The same listing at each first start would find the keys, but would delay every new cluster by minutes on a large warehouse. It was not built.
- **Tests.** `RestoredStateTest`, with an expected failure for each remainder.
