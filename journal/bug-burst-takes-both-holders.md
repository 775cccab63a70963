# A burst of losses rolls back the random stage

Known bug K17, from the timed model; it has no script. With 3 of 60 workers lost at once, twice per job, 4 of 100 runs rolled back and took 1.31 to 1.45 times as long.

In all four, two of the lost workers were in one copyset. A segment that went to peers had one copy until the cluster had seen an outage of several workers,
so the first such outage was unprotected. Now it always gets two, and the rule that priced the second copy is deleted.

| Model, one-minute job | Runs that roll back | Time without faults, against `checkpoint=never` |
| --- | --- | --- |
| Before | 4 of 100 | 1.030 |
| Two copies, both priced in the decision to copy (failed) | 70 of 400 | 1.035 |
| Two copies, the first priced | 4 of 400 | 1.031 |

Pricing both made the decision wait for a probe, and batches were accepted without a copy meanwhile.
In the three remaining runs that were read, the burst takes two of a copyset while the stage is still copying. They take 1.32 times as long, within P5.
Holding each batch for both copies was not built. The second copy costs network traffic and disk space where the store is slow; that was not measured on real machines.

Tests: `FirstJobTest.aNewClustersFirstBurstCausesNoRollback`; `aBurstOfSilentLossesCausesNoRollbackWithAnySeed` remains an expected failure.
