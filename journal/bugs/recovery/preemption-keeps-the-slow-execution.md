# The preemption of duplicates leaves a job on a slow worker

Found by a model tester in the recheck of [the preemption](duplicate-holds-another-jobs-slot.md), which no release has.

**Symptom.** A task of 30 s had run for 10 s when its worker fell to 4% of a core. It got a duplicate on a healthy worker. Another job then waited for 5 s, so the duplicate was cancelled.
A third worker joined and stayed idle.

**Cause.** The execution with the most steps kept its slot, whatever its speed. It got no further duplicate while any other job ran, if it made one step in 5 s.

**Fix.** Each execution has a step rate, measured over 2 s or more. A duplicate with more than twice the leading execution's rate stays until it has the most steps, and the slow one is then cancelled.
An execution that falls below half of the higher rate at the preemption may get a duplicate again.

| Real workers of one core, one run each | The task | Wait of the other job |
| --- | --- | --- |
| Before | Still running after 118 s | 5 s |
| After | 46 s | 8 s |
| After, with a failover during the wait | 50 s | 8 s |

**Cost.** A job can wait until a fast duplicate has overtaken its original. In 0.4.0 it waited until one of them had ended.

Tests in `SlotSharingTest`, which fail without the fix: `aFastDuplicateKeepsItsSlotUntilItHasOvertakenASlowBatch` and `aBatchThatSlowsDownAfterItsDuplicateHasYieldedGetsAnother`.
