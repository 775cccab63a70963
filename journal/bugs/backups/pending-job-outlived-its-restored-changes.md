# A pending job succeeded after a restore had removed its changes

- **Found by** a model tester.
- **Symptom.** The warehouse was restored while a job was past its last commit, or between two catalog steps. The job made its remaining steps and succeeded. A swap of views left one query under both names.
- **Cause.** The kept state recorded the commits and steps as done. The restore marked only ended jobs, and a pending job checked its commits only before another commit.
- **Fix.** The restore also marks a pending job that loses a commit, or that began its catalog update after the backup. A takeover stops marked jobs with `COMMIT_CONFLICT`, and a resumed catalog update refuses them. If the backup was taken during the catalog update, the restore deletes the job's records of steps, so that it continues as after a complete restore.
- **Wrong guesses.** A check in the catalog update alone would miss `INSERT ...; COMMIT; SELECT ...`. Comparing the records of steps with the backup's stopped a job that had lost nothing, because a backup omits the checkpoint directories that hold them.
- **Cost.** One LIST per takeover with pending jobs, and one HEAD and one load of each table per repeated catalog update.
- **Limit.** The marks need `lineal restore`, and a backup that has the state. Without them, a resumed catalog update finds only a snapshot that an existing table has lost (a known issue).
- **Test.** `RestoredProgressTest`.
