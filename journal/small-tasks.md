# Small tasks and short batches

## Problem

On 400 one-core workers the main job took 71.4 s with 60,000 tasks per stage, and 54.3 s with the default counts ([run](400-workers.md#first-series)). The reports and the job log divide the 17 s:

| Seconds | Cause |
| --- | --- |
| 9.3 | The log writer deleted old entries before the first scan |
| 6.1 | One slow worker ran two more batches of the last stage, which nobody stole. The next slowest worker ended at 24.1 s of 30.2 |
| 1.7 | All else |

**The wrong guess was that the task count cost the 17 s.** The first two rows have other causes, which that entry fixes. Task CPU time rose from 2,556 to 2,862 s, partly by code that this setting ran for the first time.

All figures below come from five cores of a machine with a load average of 40 to 120 on 32 cores. The jobs read 8 million realistic clicks on two warm workers of two cores.

## What a task costs

| Setting | Against the default | For 60,000 tasks |
| --- | --- | --- |
| `scan.tasks=30000` | Four stages 41.7 task CPU s against 26.7; part of that is the worse clustering of pages of 260 rows | At most 30 CPU s, or 0.08 s on each of 400 workers |
| `shuffle.partitions=60000` | Four stages 6.6 against 5.3; their tasks are [fused](task-fusion.md) | 1.3 CPU s |
| Both, in the leader | Its event loop 0.81 CPU s against 0.48 | Under 0.5 CPU s |

What one machine does not show is the cost per task **and slice**. The draw and the last stage cannot be fused, and read 1,478 segments with 1.7 rows of a task in each. The draw took 232 CPU s against 132 to 167.

## Decoding partitions in groups

| Design | Verdict |
| --- | --- |
| Fuse those stages too | Not built. A scan, a volatile call and the merge of exceptions each need their task's index |
| **Decode about 1 KiB of each slice at once, and divide those rows by partition** | Built, in `PartitionReader`. It serves every operator, at the price of one more copy of each row |

One thread read 1,500 local segments of two UUIDs and three numbers, alternating four times in one JVM. CPU ns per row, with the opening of the slices:

| Rows per slice and task | By partition | In groups |
| --- | --- | --- |
| 1.7 | 1,050, 786, 1,032, 1,126 | 532, 517, 573, 456 |
| 8, where no group is formed | 304, 334, 245, 252 | 241, 292, 291, 265 |

The job with 30,000 scan tasks has only 29 slices, and showed no gain beyond the noise: 59.7 and 60.2 CPU s against 60.4 and 68.9, both outputs verified.
At 30 TB a task has about 13 rows in each slice, so groups will rarely form.

## Two waves for a small stage

With HTTPS and `checkpoint=always`, each of the four stages after the deduplication ran in 17 to 24 batches of 30 ms on four slots. A batch builds its operators, creates a file, uploads a checkpoint and adds log records.
A trial build switched the rule per job; medians of three alternating rounds, unverified:

| Waves | Batches of the four stages | Their wall s | Their task CPU s |
| --- | --- | --- | --- |
| Four or more, as before | 84 | 1.39 | 2.57 |
| **Two** | 32 | 0.94 | 2.12 |
| One | 16 | 0.88 | 2.12 |

One wave leaves nothing to balance, so a batch keeps at least the least of half a slot's share, 4 MiB, and the bytes of 100 ms of measured CPU time.
The whole job's CPU time varied from 38 to 51 s, which hides this gain. Scans and table writes keep their sizes: bytes predict their time poorly, and the count of output files would change.

**That rule gained less than the trial.** In three further alternating rounds against the earlier build, both verified, the four stages took 44 batches against 82, 1.44 wall s against 1.55, and 2.31 task CPU s against 2.43.
That is within the noise of those rounds. Half a slot's share was 4.5 MB there, above the limit of 4 MiB.
