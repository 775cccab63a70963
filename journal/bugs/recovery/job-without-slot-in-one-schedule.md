# A job had no slot for 26 s in one schedule

Found by 1,000,000 simulated schedules from seed 108,000,000, at commit `d135bfa2`.

- **Symptom.** In seed 108364373, a job had no slot for 26 s while other jobs started 37 batches, which violates invariant 9.
- **Open.** The cause is unknown, and no fix was tried. `ScenarioTest.everyCompetingJobGetsASlot` is expected to fail.
