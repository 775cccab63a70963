# A killed coordinator left its write probe

Script: `ledger-10-killed-coordinator-leaves-write-probe`, found by a model that tested the job log.

- **Symptom.** `TABLE/.lineal-write-probe-ID`, or its temporary file, stayed for good.
- **Cause.** Only the process that wrote a probe deleted it.
- **Fix.** A job's cleanup deletes the probes in its table directories.
- **Cost.** One listing per table and pass.
- **Test.** `DirectoryCommitTest.cleanupDeletesTheWriteProbeOfAKilledCoordinator`.
- **Open.** A probe in a warehouse, a `data_directory` or a REST table stays. Those can be large or deny listing, which would fail every pass. `cleanupDeletesAWriteProbeInTheWarehouse` is an expected failure.
