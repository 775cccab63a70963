# The start-up cache was trained with the user's configuration

- **Scripts:** `tools-3-start-up-training-uses-lineal-config`.
- **Found by:** a model that tested the operator's tools.
- **Symptom:** The first command of an installation failed, or sent its training jobs to the configured cluster.
- **Cause:** The training run inherited `LINEAL_CONFIG`.
- **Fix:** The launcher unsets it for that run.
- **Cost:** None.
- **Test:** `LauncherTest.trainingOfTheStartUpCacheIgnoresTheConfiguration`.
