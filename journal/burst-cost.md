# What a burst of losses costs

## Problem

On [100 one-core VMs](400-workers.md#third-series) the main job took 43.4 s in place of 28.6 when 5% of the workers fell silent in each sixth. The first guess was slow detection and repairs that start late.
The job's timeline refuted that: bursts were noticed after 0.8 s, and their repairs began at once.

| Seconds added | Where | Evidence |
| --- | --- | --- |
| 1.7 | Planning | The leader was new, after the previous run's kill. This is no cost of losses |
| 0.5 and 0.7 | The two long stages | |
| 2.5 | Deduplication | The five batches of silent workers were duplicated three or four times within 1.3 s, each time on another worker. A queued duplicate was revoked for an idle slot, but only the next review assigned it again |
| 3.7 | The draw | A segment of the deduplication was lost before its copy, so 143 tasks of the scan were recomputed first |
| 5.2 | Three stages of about 1 s | One burst fell into them, and two ended with duplicates of batches on slow workers. In the second series' job log, a replacement's median batch in these stages took 1.3 to 3.2 times as long as an older worker's |

## Options

`losses` now has a cluster of 100 workers, fitted to that run's stage times without faults (24.3 s). It gives 1.37 for repeated losses, where the VMs took 1.46 without the planning.
Cells are simulated means of 16 or 24 times of the first burst, with a standard error of 0.02 to 0.03. Every option met the same faults. Differences of 0.01 are noise.

| Option | Without | With | Kept |
| --- | --- | --- | --- |
| New processes get no batch of a stage whose pending tasks take less than 2 s | 1.362 | 1.291 | Yes, while batches finish |
| The same only until their first batch has finished | 1.362 | 1.323 | No: each stage has its own code |
| The same only in a stage's first 2 or 4 s, beside the next option | 1.330 | 1.312; 1.309 | No: a long stage has an end too |
| Duplicates prefer older workers | 1.367 | 1.330 | No: the first option includes it |
| New processes own no range of a small shuffle | 1.295 | 1.285 | Yes; otherwise the first option has their ranges stolen. Alone it gained nothing |
| New owners keep their own tasks | 1.285 | 1.304 | No |
| A lost owner's range does not pass to a new process | 1.279 | 1.277 | No |
| A revoked duplicate moves to the idle slot, and a suspicion starts a review at once | 1.285 | 1.268 | Both. The second at first broke the progress timeout, as below. Alone, neither gained anything |
| A suspected worker's short batch is divided, not duplicated | 1.285; 1.268 | 1.270; 1.274 | No: a false suspicion would cancel it |
| An owner's batch is priced with its fetch, and so divided sooner | 1.285 | 1.294 | No |
| Restores avoid new processes | 1.285 | 1.279 | No. The model has no slow first request to the store |

The rule for new processes covers only those that joined during the job, so that a cluster with short jobs uses a new worker from its next job on.

## Result

Simulated means and worst runs of 29 other times of the faults. No run rolled back. **None of this has run on VMs.**

| 100 workers | 5% in each sixth | 30% at once |
| --- | --- | --- |
| Before | 1.38; 1.67 | 1.16; 1.29 |
| After | 1.28; 1.49 | 1.12; 1.27 |

On 400 workers, six runs gave 1.39 before and 1.37 with a prototype, which is within their noise. The recomputation behind a segment that is lost before its copy is unchanged.

`preemption 30 400 3` at `19f2b45f` gives the [earlier table](large-job-losses.md#30-tb) within 0.05. The worst seeds of its four rows are 1.12, 1.15, 1.19 and 1.11.
With the planner's 256,000 tasks, 300 TB on 2,000 workers of the first row took 511 s without faults or checkpoints, and 646 s with spread losses: 1.26, for one seed.

## What new schedules found

Five of 166,000 [random schedules](../docs/internals/simulator.md#random-schedules) with pools failed before these changes, one of 36,000 with them, and two of 236,000 after those six were fixed.

| Seeds | Cause | Change |
| --- | --- | --- |
| 2710105289 | Each failover restarted the count of a job's missed turns, so a job whose group's share was held never started | A resumed job without a batch goes first |
| 2710083542 | An isolated job left the only worker to a job that had waited longer, but 30 batches of three other jobs came first | That job goes first |
| 2710134867, 2710137156, 2710160556 | One leader stopped a job for its pool's timeout. Its successor had an earlier clock, and reported a shorter time than the timeout | Such a job's time is at least its timeout |
| 2720003542 | **The model was wrong.** After a restored log, a job split a deterministic stage at other producer tasks. Two commits had the same rows, but the model gave the parts unrelated values | Values are linear in each input, so the parts add up to their partition's value |
| 2730193751, 2730203564 | The review at a suspicion started a duplicate between two reviews of slot waits. The job's wait then counted, and `NO_PROGRESS` came up to a second early | That review was removed at first. A job of `ScaleTest` then took 1,802 s against its limit of 1,800, so a suspicion now starts the whole review, with the slot waits |

Without a review at a suspicion (`a83eef7b`), the 72,000 schedules from seed 2,740,000,000 on passed. The target of 1,000,000 on one build has not been run.
