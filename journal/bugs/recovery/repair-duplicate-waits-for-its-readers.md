# The duplicate of a repair waits for the repair's readers

**Symptom.** Two of six workers died while a third could not reach the store. In one of five runs the join stayed at 122 of 240 tasks until the store returned.

**Search.** Twelve further runs on processes all succeeded. The timed model of that cluster, with the faults at 120 times in each of 12 workloads, hung in 50 of 1,440 runs.
That the real run had the same cause is an inference from its symptom.

**Cause.** A part of the repair ran on the worker without the store. Its duplicate was queued behind readers, which kept all slots because every batch of the repair seemed to run.

**Fix.** Readers stop awaiting a repair as soon as one of its executions is queued. None of the 1,440 runs hangs, and `PartitionTest.repairsMoveFromAWorkerWithoutStore` repeats 240 of them.
