# Two stalls added up across a failover

Found by the simulator, in 10 of 2,000,000 [schedules](simulated-job-times-out.md). It broke the promise of the progress timeout and came from the [fix for failovers](failover-restarts-progress-timeout.md), so no release had it. It has no script.

**How it showed.** In seed 101300435 a job had stalled when its leader died. Its long task then passed its earlier position, and a pause of its worker completed the timeout of 30 s.

**Cause.** The log had no step counts, so a new leader kept the inherited time until a new task was accepted. A repair that advanced did not end that time either.

**Fix.** `StallMeasured` has the watermarks by which a leader recognizes progress: the step counts of unaccepted tasks, and the step counts and missing tasks of repairs.
A new leader restores them with the time and applies the same rule as its predecessor. The separate inherited time is gone.

- A resumed job logs changed watermarks even without a stall. Otherwise a task that restarts at every failover is new to each leader, which was a remaining case of that bug.
- A leader that has seen new rows logs no watermarks of repairs, so a long repair may restart at one failover.

**Not chosen.** Dropping the inherited time when any step count rises: the retries on a full disk do that too, so every failover would restart their timeout.

**Cost.** After a failover, an advancing job logs up to one record per step (10 s, or a tenth of a shorter timeout), with an entry per unfinished batch.
A repair that restarts at a second failover, without new rows in between, must pass its earlier position within the timeout.
Progress in the last heartbeat interval before a failover may be missing from the log. The job then has at least one step to advance again.

**Tests.** `InheritedStallTest`, `ScenarioTest.newRowsOfALongTaskEndAnInheritedStall`. Additional records can change a seed's schedule, so the ten seeds were also run without the periodic records, and passed.
