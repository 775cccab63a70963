# The sides of a partition alternated

Found by a model tester, in the probes that this round added. Six workers were cut off from two others, and three of the six also from the store.

- **Symptom.** The leader changed the remaining side 11 times in 70 s, and the job took 85 s with 90 recomputations. Its rows were right. In the simulator, one worker of 20 without the store suffices.
- **Cause.** Each repeated probe took the next worker of the remaining side, and that worker's access to the store counted for its whole side. The next probe, by another worker, changed the sides back.
- **Fix.** A remaining prober that has reached the store also takes the next probe. The turn passes on only after a probe without a clear result, or if that worker leaves.
- **Rejected.** Requiring two probes without the store, because two consecutive workers may lack it. Counting any member's latest success with the store, because a stage that only reads shuffles has none.
- **Test.** `PartitionProbeTest.workersWithoutTheStoreDoNotMakeTheSidesAlternate`, whose four cases fail without the fix. With it, the same cut changed the sides once and the job took 40 s, on a less loaded machine.

A side still loses its turn if that one prober's request to the store exceeds the probe's timeout while the other's does not. No run showed this.
