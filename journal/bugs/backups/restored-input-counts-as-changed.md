# A restored job fails on a restored input file (open)

Script: `operator-8-restored-job-fails-on-restored-input`, found by a model that tested the operator's tools.

- **Symptom.** After the documented restore, a pending job that reads a CSV file in the warehouse fails with `INPUT_CHANGED`. The manual said that it continues. Nothing is lost.
- **Cause.** A pinned version includes the file's change time, which no restore keeps.
- **Rejected,** by reasoning; neither was built. Without the change time, a replacement with the same size and modification time would mix two versions in one result, and a leader cannot tell a restore from a failover.
  A hash of the content would read every input once more at submit.
- **Test.** `FileStoreTest.restoredFileKeepsItsVersion` is expected to fail.
