# The progress timeout is a lower bound that each leader counts

## Problem

Release 0.3.0 tried to measure a stall exactly. It logged the time and every batch's step count, subtracted three kinds of waits, and passed
progress along the chain of table locks. The simulator still found [two ways to fail a job early](bugs/recovery/slot-wait-during-lease-counts-as-stall.md):
progress that a dying leader had not logged, and the part of a slot wait after the last review. Both need knowledge that a leader cannot have.
A timeout that is late costs minutes; one that is early costs the job.

## Decision

`ProgressTimeout` adds time instead of subtracting it, and adds only intervals with no wait for another job at either end. A new leader starts at zero.

That alone would bring back [the job that outlives frequent failovers](bugs/recovery/failover-restarts-progress-timeout.md). The options for a second limit:

| Limit | Verdict |
| --- | --- |
| Five terms without progress | Five failovers in a minute would end a job with a timeout of 30 minutes |
| Also the whole timeout, with each leader's own notion of progress | A batch that restarts at each failover is new to every leader, so the job never ends |
| Also the whole timeout, and only accepted batches and commits are progress | Ends a long task that survives the failovers |
| **The same, and an adopted batch that advances is progress** | Chosen. It needs one record of two numbers, and none before the first failover |

## Cost

- A stalled job could live for six terms, and repeated repairs or retries kept it alive. [Logged watermarks with a proof](bugs/recovery/failovers-keep-a-stalled-job-alive.md) have since replaced the last row's rule.
- Excluding every wait for a table made jobs that queue for an unavailable one time out one after the other. That weakened a promise, so such a wait counts again.

## A job without a slot for 26 s

Seed 108364373 had one worker, which was reserved for an isolated job. A reservation waits until other jobs' batches there have ended, and admits
the repairs that those batches may need. That exception asked only whether the worker had a batch of the repair's job, which the repair's own batches
satisfied. Two repairs therefore ran to their end, and both isolated jobs waited. The exception now needs a batch of a later stage.

## A dead worker looks like a running one

Seed 835015214 lost a job's only worker silently while other jobs held all slots. Until that worker was suspected, the job's time counted, although it then waited for a slot.
Counting only while heartbeats are punctual would let a job on a saturated worker live forever. So beside another job, the time after the last message of the job's workers is left to a later review,
which counts it if one of them answers, and drops it if the job waits.

## Tests

`ProgressTimeoutTest`, `SlotSharingTest` and `CommitGroupTest` drive each case event by event, since a seed stops reaching its case when the scheduler changes.
The seven seeds that had failed pass, as do 60,000 schedules from seed 120,000,000.

## The million schedules of release 0.3.0

| First seed | Commit | Failed schedules |
| --- | --- | --- |
| 106,000,000 | `f3613f2d` | 5: `NO_PROGRESS` came early, once by 12 s of 30 s and otherwise by under 0.5 s |
| 107,000,000 | `5d54c152` | 1: `NO_PROGRESS` came 0.1 s early |
| 108,000,000 | `d135bfa2`, whose timeout is 1 s longer | 1: a job had no slot for 26 s |
