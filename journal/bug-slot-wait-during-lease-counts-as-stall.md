# A wait for other jobs counted toward the progress timeout during a lease

Found by the simulator, after a model's review noted that its checker accepted `NO_PROGRESS` after half the timeout. It has no script.

- **Checker.** It required only that faults explain 15 s of the 30 s. It now also requires all 30 s since the last progress, not counting the seconds in which the job ran no batch and other jobs held every usable slot.
- **Symptom.** 8 of 40,000 schedules from seed 104,000,000 then failed: their jobs ended after 26.1 to 29.7 s.
- **Cause.** A batch on a silent worker counted as running until the lease ended, so its job did not count as waiting for a slot.
- **Fix.** While all of a job's running batches are on suspected workers and another job runs elsewhere, `SlotWaits` excludes the time since those workers' last messages.
- **Cost.** Beside other jobs, each silent loss can delay a correct `NO_PROGRESS` by one lease.
- **Tests.** `ScenarioTest.aSlotWaitDuringALeaseDoesNotCountTowardTheProgressTimeout`, `SimulatedClientTest.requiresTheWholeTimeoutWithoutSlotWaits`.
