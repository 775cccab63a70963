# An emptied checkpoint directory failed all jobs

Script: `operator-18-emptied-checkpoint-directory-fails-all-jobs`. Found by a model that tested operations.

- **Symptom.** Every job failed with `ACCESS_DENIED` and the advice to mount the directory.
- **Cause.** The probe by which workers recognize the mount was written only at a coordinator's start.
- **Fix.** Each submit writes it if it is missing, at the cost of one `stat`. A job that runs while the directory is emptied can still fail.
- **Test.** `CheckpointDirectoryTest`.
