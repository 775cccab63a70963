# A cancelled job ran after a restore, because its cleanup had not run

Listed as a remainder by the model that wrote [the markers](restored-state-lacks-later-jobs.md).

- **Symptom.** An overwrite was pending during a backup, and was then cancelled. The state was lost before the job's cleanup. After `restore --only state` the overwrite ran.
- **Cause.** Only cleanup deleted the marker. It follows the confirmation, and any unavailable directory of the job stops it.
- **Fix.** The leader deletes the marker before it logs a cancellation, and again before it replies, because a backup may have run meanwhile. A copy of a state whose original is active deletes nothing.
- **Cost.** Two HEAD requests per cancellation of a job that writes a table, which waits up to 2 s for each. A request that deletes the marker and then loses its leader makes such a restore fail the job, which its user had asked for.
- **Test.** `RestoredStateTest.cancelledOverwriteStaysCancelledWithoutItsCleanup`. It used to plant the marker again after the cleanup, which no fix could pass. It now makes the data directory unavailable, and fails without the fix.

## The table is unavailable during the cancellation

Take two histories after one backup, in which the table is unavailable until the state is lost. In the first the job waits. In the second it is cancelled.
The table is the same in both, so a restore either fails the first job, against the promise that it continues, or runs the second.
A fix must therefore give up something else. These options were rejected by reasoning:

| Option | Why not |
| --- | --- |
| Confirm no cancellation without the deletion | A job must be cancellable while its table is unavailable |
| A restored job runs only after an operator confirms it | Release 0.4.0 promises that it continues |
| A second marker in the warehouse or the checkpoint directory | They can be on the unavailable server, or be lost with the state, so the two histories remain |

`overwriteThatWasCancelledInAnOutageStaysCancelled` is expected to fail.
