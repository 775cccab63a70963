# A burst of losses rolls back the random stage

A known bug, from the timed model; it has no script. With 3 of 60 workers lost at once, twice per job, 4 of 100 runs rolled back and took 1.31 to 1.45 times as long.

In all four, two of the lost workers were in one copyset. A segment that went to peers had one copy until the cluster had seen an outage of several workers,
so the first such outage was unprotected. Now it always gets two, and the rule that priced the second copy is deleted.

| Model, one-minute job | Runs that roll back | Time without faults, against `checkpoint=never` |
| --- | --- | --- |
| Before | 4 of 100 | 1.030 |
| Two copies, both priced in the decision to copy (failed) | 70 of 400 | 1.035 |
| Two copies, the first priced | 4 of 400 | 1.031 |

Pricing both made the decision wait for a probe, and batches were accepted without a copy meanwhile.
In the three remaining runs that were read, the burst takes two of a copyset while the stage is still copying. They take 1.32 times as long, within P5.
The second copy costs network traffic and disk space where the store is slow; that was not measured on real machines.

## Holding each batch for both copies (not applied)

This removes the rollbacks, and the slowest of the 400 runs then takes 1.10 times as long instead of 1.32. But each form that does so fails
`FirstJobTest.aGrayFailureCostsLittleAndNoRollback`, whose bound is 1.15, and moves further from the earlier bound of 1.03 without faults.
The exposed batches are those that a hedge of a late upload accepts, so the wait is on the stage's critical path.

| Form | Runs of 400 that roll back | Without faults | With a slow disk |
| --- | --- | --- | --- |
| The writer sends both copies | 0 | 1.035 | 1.153 |
| The same, but a hedge accepts with one copy | 5 | 1.039 | 1.147 |
| The first peer sends the second copy | 0 | 1.038 | 1.152 |
| The next hedge starts beside the second copy | 0 | 1.047 | 1.151 |
| The writer sends both, and peers start at half the backlog of uploads | 0 | 1.040 | 1.153 |

Not tried: deriving the peers' share from the stage's remaining time and the backlog, which might leave no late uploads.

Tests: `FirstJobTest.aNewClustersFirstBurstCausesNoRollback`; `aBurstOfSilentLossesCausesNoRollbackWithAnySeed` remains an expected failure.
