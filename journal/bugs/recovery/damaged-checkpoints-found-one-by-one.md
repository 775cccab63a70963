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

## Restores complete the quorum

With that fix alone, three jobs on two shared cores still took 744 to 914 s. Each input needed a quorum of **failed batches**, each of which also put its worker into a backoff of up to 10 s for all jobs.
A restore had usually met the same damage first, but its failure said nothing, and was repeated only after a lease. A failover forgot the reports, and the test has one every 40 s.

| Option | Verdict |
| --- | --- |
| Log the reports | Not built. A quorum would still take several failed batches |
| Believe one report | One worker with corrupt reads could then discard the last copy of a random stage |
| A separate request to verify a checkpoint | Not built. A restore reads the same bytes, and its success also helps the reader |
| **A restore reports damage, and each report starts a restore on another worker** | Built. The quorum takes a few round trips, so a new leader need not remember it |

A worker whose restore fails reads the checkpoint again without its disk, so that a full or faulty disk is no report. Readers wait for these restores, and a batch that failed on the checkpoint costs no backoff.

Seed 8841 on two cores, one run each. Builds and tests shared the cores in both runs, more so in the first, which was stopped after 17 minutes.

| | Longest jobs, s | Failed batches of the jobs of `attribution.sql` |
| --- | --- | --- |
| Before | Over 657 and over 614, both unfinished; 261 | 58 in 261 s; 38 in 143 s |
| After | 417, which reached its rollback limit; 296; 284 | 27, 16 and 20 in those three; 5 in 141 s |

The timelines now show a loss, its damaged checkpoints and the repair within the same second. What remains is the test's own: a fault every 4 s, and 15 to 20 s to restart seven processes on two cores.

Tests: `ShuffleFailureTest.oneReadReportsEveryDamagedCheckpoint`, `DamagedCheckpointTest`.
