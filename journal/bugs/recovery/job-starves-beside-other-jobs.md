# A job starves beside other jobs

Found by models that tested the cluster under load and its recovery.

| Script | How it showed | Cause |
| --- | --- | --- |
| `stress-4-lost-owner-starves-job-beside-other-jobs` | After one kill a job got no slot, and failed with `NO_PROGRESS` | Only its owner or the work stealer could start an owned task, and the stealer ran after other jobs had filled every slot and queue |
| `recovery-5-isolation-stalls-job-beside-idle-worker` | A job waited for another job's long task beside an idle replacement | A batch that was merely queued kept the isolation's reservation on the busy worker |
| `stress-13-later-jobs-starve-when-jobs-exceed-slots` | With more jobs than slots, the later ones never ran | The oldest job won every tie, and waiting counted toward the progress timeout |
| `stress-1-small-job-queued-behind-long-batches` | A small job waited for another job's long batches | A queued batch was taken back only for a free slot, which competing jobs never leave |

## Fix

- In its turn, a job that competes with others takes a slot on any permitted worker, with tasks of the owner that would finish last.
- Jobs with equally many batches take turns.
- `SlotWaits` takes back a queued batch that holds up its stage, closes that worker's queue until a batch ends there, and stops
  the progress timeout while only other jobs keep a job from a slot.
- A reservation counts only started batches. It leaves a worker whose other batch is older than half of the job's wait, so the
  intervals between moves double, and one of them is long enough for a worker to finish its batches.

Two attempts failed. When a revoked batch counted as its job's turn, the jobs that happened to get queue positions never ran.
When it moved its job to the front, the ties at the front starved the last of 30 jobs. The job now gets its earlier position back.

Cost: beside other jobs, the end of a stage can run away from its prefetched input. A lone job is scheduled as before.

Tests: `SlotSharingTest` has one case per script, and 60 random mixes of endless tasks, background jobs and replaced workers.
Without the fix, the four cases and 32 of the mixes fail.
