# When a job on failing disks ends

## Problem

A job must end even if its faults never do, and must not end while the rest of the cluster can finish it. The
[fault audit](fault-audit.md) reported one case of each.

## Repairs

A job with `checkpoint=never` and continually damaged segments had not ended after 230 s. The first guess, that recomputation
restarts `progress.timeout_seconds`, was wrong: the default is 1,800 s. With 8 s, such a job fails after 11 s on real processes.
The fault was the opposite one. No repair counted as progress, so a healthy job failed if one repair outlasted the timeout.

| Rule for a repair to count | Verdict |
| --- | --- |
| Always | The job never ends |
| Once per task between two new results | Bounded, but random losses keep finding new tasks. With 60,000 tasks on 400 workers and a loss every 30 s, an estimated 36 hours |
| **While the stage misses fewer tasks than at any time since the last new result** | One repair may take any time. Once it is complete, no other counts |

## Damaged spill files

They were `INTERNAL` errors, of which a task may have four. The failure also makes its worker the least loaded, so the
retry tends to return to the same disk. They are now `DISK_FAILED`.

| Option | Verdict |
| --- | --- |
| Retry without a count, as for `DISK_FULL` | With only bad disks, the cause appears after 30 minutes |
| Exclude the worker from the stage | One flipped bit idles a worker for the whole stage |
| **Exclude it while its failed tasks are pending; count only when every worker's latest batch has failed** | Chosen |

With two workers and spill files truncated every 50 ms, the job committed after 7 failed batches when one disk was affected. With both,
it failed after 7 s and named the file. Operator spills, wide Parquet scans and fetched shuffle pages all use frames with a length and a
CRC32C, at offsets that are kept in memory, so a truncation cannot pass for the end of the data.
