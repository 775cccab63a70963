# A worker that lost a mount during a batch reported success

Script: `core-5-unmount-during-batch-on-one-worker-fails-job`. Found by a model that tested the core.

- **Symptom.** A write failed with `COMMIT_CONFLICT`, and a query succeeded without a readable result.
- **Cause.** The mount was checked only before the batch, which then wrote into the mount point. Checkpoints had the same gap.
- **Fix.** The check is repeated after the uploads, so the batch or checkpoint fails ([now as an outage](unmount-on-all-workers.md)) and another worker repeats it.
- **Cost.** One or two more `stat` calls per output batch and checkpoint.
- **Not covered.** A mount that disappears and returns between the two checks. The file in the mount point stays on that worker.
- **Test.** `WorkerTest.failsAnUploadDuringWhichTheMountDisappears`.
