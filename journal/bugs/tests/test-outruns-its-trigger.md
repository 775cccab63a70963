# A test could end or continue before its trigger

**Found by** a model that read the tests of processes and threads. None of these failed. Every assertion, seed and job timeout is unchanged.

| Test | Race | Now |
| --- | --- | --- |
| `FaultHarnessTest`, the three cases that require a fault | With seed 1, the first fault is due after 4.9 s. Without faults, the six jobs of the paged case took 5.7 s on 4 cores | `--await-fault` holds the last job until a fault has started. A run in which one starts earlier is unchanged |
| `CommitFaultHarnessTest` | It requires each fault, and the harness skipped `DELAY_COMMIT` after 15 s without a suitable commit | The first round waits for that commit for 3 minutes, as it does for a job's end |
| `RandomBackupTest` | It requires a job during each backup, and drew their starts at random | If none has started by the fourth listing of a root, one does |
| `RestoredPartsTest` | A backup after a cancellation could precede the cleanup that deletes the job's marker. That case has its own tests in `RestoredStateTest` | It requires the marker, cancels the job, and waits for the deletion |
| `ProcessTest` in `test_python.py` | A Python process had to start within the job's progress timeout of 5 s | The job reuses a started process, which is asserted |

`RandomExportTest` locks its last publication against writes that outlast a failed publisher. Those come from `ParallelTasks`, which throws without waiting for the other tasks, and not from a version hint.
The publication uses the store without faults, so none of its threads needs the lock. The class passed 12 of 12 runs beside other tests.

## Left as they are

| Test | Remaining chance |
| --- | --- |
| `LargeInputHeapTest.slotsWaitForEachOthersLongLines`, an expected failure | It passes only if 8 slots never overlap in 32 files |
| `HeapExhaustionTest` | `small_arrays` succeeded up to 90 MiB and failed from 92. Its cases use 70 and 104 |
| `FaultHarnessTest` on a starved machine | Faults come by the clock, so slower jobs meet more. On 4 cores beside other tests and a build, the MinIO run had 68 faults instead of 5, and no violation |
| Sample sizes in the Python programs | Each bound is about 4 standard deviations or more from its mean |
| `Browser` | Another process can take its port in the milliseconds before the driver binds it |
