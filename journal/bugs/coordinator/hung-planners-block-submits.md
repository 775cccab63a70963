# Planners on a hung mount blocked all submits

Script: `record-6-hung-input-mount-blocks-all-submits`, found by a model that checked a record of clients under faults.

**Symptom.** After eight timed-out submits on a hung mount, no job could be planned.

**Cause.** A cancelled planner kept its permit until its blocked call returned.

**Fix.** It loses the permit after a second without CPU time. Its thread stays until the mount returns.

**Test.** `PlanningRunTest.cancelledPlanningsOnAHungStoreLeaveTheirPermitsToOthers`.
