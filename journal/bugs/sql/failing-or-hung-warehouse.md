# A failing or hung warehouse stalled commits and cleanup

Found by a model that checked a record of clients' requests.

| Script | Cause | Fix | Test |
| --- | --- | --- | --- |
| `record-4-no-takeover-when-publication-fails` | Only a failed preparation started the [write probe](../coordinator/leader-with-failing-log.md) | An undecided publication does too | `JobLogTest.standbyReplacesALeaderWhosePublicationFails` |
| `record-5-no-takeover-when-leader-mount-hangs` | Only a call that returned could fail | A step that has run for 10 s starts the probe, and a probe that has run for 5 s counts as failed | `JobLogTest.standbyReplacesALeaderWhoseWarehouseHangs` |
| `record-7-hung-output-mount-blocks-all-cleanup` | First passes shared four threads | Their pool grows like that of [repeated passes](../cleanup/late-cleanup.md) | `StrayFileTest.cleansAJobBesideHungFirstPasses` |
| `core-8-hung-mount-blocks-other-warehouses`, from a model that tested the core | The probes and commits of all local tables shared 16 threads | Each warehouse has its own | `JobLogTest.jobsOfAHungWarehouseBlockNoOtherWarehouse` |
| None; noted by a model that read this fix | The probe omitted a `data_directory` outside the table | It is probed too | `JobLogTest.standbyReplacesALeaderThatAloneCannotWriteADataDirectory` |

**Cleanup (row R45).** 256 hung passes blocked all cleanup. Passes now have threads for each warehouse, as commits do (`ServerExecutorsTest`, which tests those pools, and not 256 real passes).

**Limits.** A pass still waits while earlier ones start, at four per second. A hung pass keeps its own job's checkpoints.
