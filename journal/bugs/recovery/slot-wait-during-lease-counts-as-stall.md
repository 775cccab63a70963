# A wait for other jobs counted toward the progress timeout during a lease

Found by the simulator, after a model's review noted that its checker accepted `NO_PROGRESS` after half the timeout. It has no script.

- **Checker.** It required only that faults explain 15 s of the 30 s. It now also requires all 30 s since the last progress, not counting the seconds in which the job ran no batch and other jobs held every usable slot.
- **Symptom.** 8 of 40,000 schedules from seed 104,000,000 then failed: their jobs ended after 26.1 to 29.7 s.
- **Cause.** A batch on a silent worker counted as running until the lease ended, so its job did not count as waiting for a slot.
- **Fix.** While all of a job's running batches are on suspected workers and another job runs elsewhere, `SlotWaits` excludes the time since those workers' last messages.
- **Cost.** Beside other jobs, each silent loss can delay a correct `NO_PROGRESS` by one lease.
- **Tests.** `ScenarioTest.aSlotWaitDuringALeaseDoesNotCountTowardTheProgressTimeout`, `SimulatedClientTest.requiresTheWholeTimeoutWithoutSlotWaits`.

## Open: progress that a leader had not logged (seed 106112987)

After a stall of 12 s, a heartbeat shows new rows at 29.02 s. The leader dies at 29.39 s, before the review that would log the stall's end, and the batch's success is lost with it.
The next leader continues from 12 s, and fails the job after 18 s of repeated work. No fix was tried.
Logging the end of a stall with the heartbeat would shorten this window to one log write. Closing it needs workers that report the step counts of finished batches when they register.

## Open: a timeout that is up to 0.5 s early

Of 1,000,000 schedules from seed 106,000,000, at commit `f3613f2d`, the one above and these four failed. The checker counts 29.5 to 29.7 s for them. Margins of 1 s and 0.5 s on the timeout fixed these four, but exceeded the bound of `RollbackTest.boundsRecomputationThatNeverEndsF12`, and were undone. Commit `d135bfa2` has the first.

| Seeds | Cause, as read from the traces |
| --- | --- |
| 106407410, 106587053, 106709501 | The leader measures a slot wait only at its reviews, so the wait's end counts |
| 106958120 | The last new rows were those of a batch that the new leader had cancelled |

The expected failures are `ScenarioTest.progressJustBeforeAFailoverEndsAStall` and `theProgressTimeoutIsNotAFractionOfASecondEarly`.

Of 1,000,000 schedules from seed 107,000,000, at commit `5d54c152`, only 107685773 failed: after a slot wait, the checker counts 29.9 s.
