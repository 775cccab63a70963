# After an upgrade, the files of a killed run of the earlier release stayed

Script: `ops-8-upgrade-leaves-files-of-killed-run`. Found by a model that tested operations.

- **Cause:** cleanup kept each file whose bare name a snapshot reached, and earlier releases repeat names between jobs.
- **Fix:** a reached file is ignored only if it is directly in the directory of another job and its URI lacks this job's id. Any other still protects its name.
- **Cost:** none.
- **Test:** `JobCleanerTest.fileOfAnotherJobWithTheSameNameProtectsNoStagedFile`.
