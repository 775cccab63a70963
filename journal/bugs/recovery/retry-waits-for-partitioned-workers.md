# A failed task waits for workers that a partition has excluded

Found by a model tester. With three of eight workers cut off, the other five failed their writes for 6 s, and then stayed idle for a minute.

**Cause.** A retry goes to a voter that has not failed the task. The excluded workers counted as voters, and get no batch.

**Fix.** They are no voters, like draining workers. The quorum is then a majority of the remaining side, so a faulty task also fails its job during a partition.

Test: `PartitionProbeTest.aTaskThatFailsOnTheRemainingSideDoesNotWaitForTheOther`.
