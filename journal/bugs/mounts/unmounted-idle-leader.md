# A leader that lost the warehouse's mount between jobs was not replaced

Script: `ledger-3-unmounted-idle-leader-is-never-replaced`, found by a model that tested the job log.

- **Symptom.** The leader refused every write, and reported existing tables as missing, beside a standby that had the mount.
- **Cause.** Only a failed step of an accepted job started the write probe that leads to a takeover.
- **Fix.** A submit that is refused while its warehouse's mount is missing starts that probe too, and its error names the mount.
- **Limit.** A table outside the warehouse starts no probe, because it may be an input in which nothing must be written.
- **Test.** `WarehouseMountCheckTest` covers the detection. Only the script covers the takeover, which needs a real mount.
- **A second case.** In `ledger-7-new-table-hides-missing-mount-from-standby`, the job created its table, so the probe accepted an empty warehouse and succeeded below the mount point. It now checks the process's known mounts first (`WriteProbeTest.unmountedWarehouseOfANewTableIsUnwritable`).
