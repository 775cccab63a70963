# Failovers kept a stalled job alive

Row R36, found by a model that read the journal. A hung job lived for six terms. A repair that succeeded in every term, or a retry that every leader adopted, kept it alive without a bound.

**Cause.** Each leader knew only its own watermarks, so [work that every term repeated](../../progress-timeout.md) was new to each.

**Fix.** `StallMeasured` has the watermarks again, and all leaders share one definition of progress. Release 0.3.0 did that too, but failed jobs early when a dying leader had not logged its last progress.
So the record also lists the job's batches, and a further assignment waits for a record that withdraws the list. If the next leader gets a heartbeat of each listed batch and none has advanced, nothing can have been missed, and it adds the logged time at once.
Without that proof the time counts after five terms without progress, as before.

| Option | Verdict |
| --- | --- |
| Always add the logged time | Rejected: the early failures of 0.3.0 |
| Add it after one stalled term, without watermarks | Rejected: it ends a long batch that starts after a failover |
| Treat an empty list as a proof | Rejected: a worker may register late with a batch that has advanced |

**Cost.** A stalled job writes a record every tenth of its timeout, and a resumed job every 10 s while its watermarks change. The first assignment after such a record waits for the log.

**Limits.** A job without a running batch, as during a hung commit, still lives for up to six terms. The proof misses a batch that a leader adopts just before it dies, if that batch's worker then vanishes too.

**Tests.** `ProgressTimeoutTest` has every case of the former `InheritedStallTest` again, and `aRepairThatSucceedsInEveryTermIsNoProgress`.
