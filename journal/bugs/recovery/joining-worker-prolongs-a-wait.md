# A joining worker prolongs a job's wait for a slot

Found by the simulator, in one of 400,000 schedules (seed 2930348603). A job had no slot for 18 s, in which the other two started 10 batches on a cluster of one slot.

**Cause.** A job goes first once it has missed two turns of every job on every slot. The only worker lost its power, and its replacement registered before the leader suspected it, so the bound doubled from 6 turns to 12.

**Fix.** The bound uses the slots of the job's last turn, if those were fewer.

Test: `ScenarioTest.jobThatHasWaitedLongestGetsTheNextSlot`.
