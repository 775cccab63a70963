# Restoring the state before the tables failed every pending job

Found by a model tester, before its release.

- **Symptom.** Both directories were lost, and `restore --only state` was followed by `restore --only warehouse` of the same backup. All 6 pending jobs failed with `COMMIT_CONFLICT`. In the other order, or in one command, they continued.
- **Cause.** The first restore found no `_backed-up` marker, because the warehouse was missing, and marked each job as stale. The second restored the markers and kept the marks.
- **Fix.** A restore without the state deletes the mark of each job whose directory it restores (`StaleMarks`). The state must have exactly the backup's log and history, and no other directory may show the job's end.

| Option | Why not |
| --- | --- |
| Set no mark if the warehouse is empty | It may be an unknown mount point, or return from a later backup. A cancelled overwrite would run |
| Delete the marks whatever the log has | With the state of an earlier backup, a job that was cancelled between the two would run |
| Delete them although the first restore has added later jobs to history | One may be the job's rerun. Its key then tells the user to repeat a job that also continues |

- **What remains.** If the state is restored beside later tables that have a keyed job, and those are replaced afterwards, the marks stay. The jobs fail and change nothing.
- **Cost.** Two more listings for each restore without the state. Not timed.
- **Tests.** `RestoredPartsTest`.
