# Damaged checkpoints were found one by one

`bin/fault-test --seed 8841` on starved cores had two jobs that exceeded 10 minutes, without a wrong row. Neither was deadlocked: both ended, after 610 and 673 s.
But starvation was not the only cause. One spent 9 minutes on the inputs of a stage that later took 2 s, with about 600 failed batches and 375 damaged copies in its log.

A batch failed at the first damaged checkpoint that it read, and a checkpoint counts as damaged only after a quorum of such reports.
So a few checkpoints at a time cost three failed batches and a repair, whose own inputs had the same damage. The test's next faults arrived before that had ended.

A read now reports every damaged checkpoint of its input before it fails. With all checkpoints deleted and two of six workers killed (`relay_faults.py`, two jobs each, a loaded machine):

| | Repairs | Failed batches | Seconds |
| --- | --- | --- | --- |
| Before | 15, 12 | 25, 35 | 31, 32 |
| After | 3, 5 | 22, 30 | 22, 26 |

**The test still fails on starved cores.** With this fix, on two cores that builds and tests shared, three jobs exceeded 10 minutes and succeeded after 744 to 914 s.
Their repairs continued throughout, among about 25 kills of several workers and 12 failovers. Each input still needs a quorum of failed batches, and a new leader forgets the reports.
A failed restore could count as a report; that was not built.

Test: `ShuffleFailureTest.oneReadReportsEveryDamagedCheckpoint`.
