# A leader wrote logs that no coordinator could replay

Found by models that checked client histories, stressed the cluster and tested the clients. In each case every coordinator died of `OutOfMemoryError`, again at each restart.

| Script | Cause | Fix |
| --- | --- | --- |
| `history-3-concurrent-appends-crash-every-coordinator` | 300 appends raced for one table, and each job kept the table's metadata of every lost race | `CommitQueue` admits one job per table. A resolved intent loses its content |
| `history-6-large-commit-starved-by-small-appends` | A large commit lost every race, and failed with `NO_PROGRESS` | The same queue. A lost race against another writer is named in that error |
| `clients-1-ended-jobs-exhaust-coordinator-heap` | Ended jobs were bounded by count, and a snapshot took four times their size | Beyond 16 MiB they are archived: history has the report, and the log keeps what cleanup needs. A snapshot takes twice its size, or is postponed |
| `stress-10-log-of-ended-jobs-prevents-restart`, `stress-K3-entry-larger-than-heap-stops-replay` | Replay read all entries before it decoded one | It holds 8 MiB and streams the rest. Snapshots are also due by bytes |
| `stress-9-file-lists-in-plan-kill-all-workers` | Each scan repeated its files, and nothing bounded a plan. Workers died too | A plan encodes each file once: the log of `stress-K3` has 10 MB instead of 305 MB. `JobAdmission` refuses a job before it is logged |

Logs that commit ac5a70b3 left in the first, third and fourth row's scripts opened with the same heap.

**Failed attempts.** The first queue kept a table locked when a rollback abandoned the preparation; the random schedules found it. Admission by encoded size alone accepted
25 jobs of 30,000 `VALUES` rows in 256 MiB, of which the next leader discarded 7, so expressions now count by their decoded size.

**Cost.** Log records have version 3. Reading an entry takes two requests instead of one, and what exceeds 8 MiB is read twice. Records are encoded twice, first to measure them.
The status of an archived job needs the store. Plans above an eighth of the coordinator's or the smallest worker's heap are refused.

**Still open.** An undecodable record other than a plan stops the replay, since no leader could tell which files are committed. A worker that joins after the submit
and is too small for the plan still dies.

**Tests.** `JobRetentionTest`, `JobLogTest`, `ResourceLimitTest`, `FencedLogTest.readerHoldsOnlyAPartOfALargeLog`.
