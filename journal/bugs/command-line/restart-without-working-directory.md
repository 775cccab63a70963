# A local cluster restarted nothing once its working directory was deleted

- **Scripts:** `tools-9-cluster-cannot-restart-without-working-directory`.
- **Found by:** a model that tested the operator's tools.
- **Symptom:** Each replacement of a killed worker exited at once.
- **Cause:** A JVM cannot start in a deleted directory.
- **Fix:** A child starts in `/` if the directory is gone.
- **Cost:** None.
- **Test:** `LocalClusterTest.restartsAWorkerWithoutItsWorkingDirectoryAndDeletesItsTokenOnSignal`.
