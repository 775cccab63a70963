# Partitioned and sorted writes

## Problem

A lookup keeps the URLs out of every shuffle of the main job, and then a write by day shuffled all of them: 2.1 times the input's bytes. A sorted write stored
them for its sample and shuffled them again. Yet the clicks arrive in time order, so nearly every task already has the rows of one day.

Writing in input order is no answer. Late rows, 0.09% of the output, gave each batch a tiny file for most earlier days: 332 files instead of 31.

## Options

| Question | Options | Choice |
| --- | --- | --- |
| How late rows leave their task | A stage that both writes files and shuffles; or a second evaluation of the lookup | The second. A stage with two outputs would change acceptance, rollback and the commit. Late rows touch nearly every page, so the price is a second decompression, and a second read of a remote input |
| Which rows stay | A rule per page; the pilot's ranges; or exact counts per task and partition | Counts. A page's rule differs between two evaluations, and a range of 1,024 rows cannot tell a task with one day from one with thirty runs of a day |
| Where the others go | Buckets from the estimated size, as before; buckets by the producing task; or buckets from the counts | From the counts. With estimated buckets, one late file in 30 TB would be spread over all 80,000 of them. Counted buckets are full, also for a skewed partition |
| How a task selects its rows | Semi and anti joins with its routes; or an operator | An operator. It keeps the scan's buffers reusable, skips a task that has nothing to emit, and compares each group with its count. A join would drop a row without a route silently |
| How the narrow evaluation is planned | A further consumer in the logical plan; or pruning the planned fragment | Pruning (`Rescans`), which serves plain scans, lookups and the sample of a sort alike |

A speculation is verified by a sum over all tasks. So the stage that moves rows keeps the check and reads every task, and the other two drop it.

## Measurements

2 million realistic clicks (293 MB), one warm worker of 4 cores on a machine with a load of 30 to 100, three alternating runs. CPU seconds are those of all tasks.
The second column also has the release's other changes to the planner.

| Job | 0.4.1: CPU s; shuffle MB; files; output MB | Now |
| --- | --- | --- |
| By day | 6.0, 5.7, 6.0; 582; 31; 221 | 7.2, 6.1, 6.4; 144; 43; 226 |
| By day, an earlier series with only this change | 6.4, 6.4, 6.0; 582; 31; 221 | 6.8, 6.2, 5.4; 142; 41; 226 |
| By day, sorted, with only the sample from a rescan | 9.5, 9.3, 8.5; 1,117; 61; 240 | 9.2, 8.7, 8.1; 612; 61; 240 |
| The same, also without the query's sort below the sort by partition | 9.2, 7.7, 9.3; 1,117; 61; 240 | 8.4, 7.2, 8.4; 617; 61; 240 |
| By `bucket(32, visitor_id)`, routed although all rows move | 6.9, 6.5, 6.1; 580; 33; 208 | 7.0, 7.1, 7.1; 580; 33; 210 |
| By country, likewise | 6.3, 5.9, 6.5; 579; 57; 218 | 7.0, 6.5, 6.9; 585; 51; 215 |

**Routing saves bytes, and no CPU time.** On one machine the second decompression costs what the shuffle did. By day, counting took 0.14 CPU s, moving 1.4 and writing 2.6.
The gain is for clusters whose disks or network limit the job; that was not measured. At this size a day is little more than a task, so 7% of the rows move, mostly the ends of days.
The unpartitioned job writes 223 MB in 20 files. With 3,000 tasks and a target of 2 MB, the job wrote 149 files instead of 179; by hour, 738 instead of 721.

I expected that counting would be free on input in another order, since the writer then skips its scan. The last two rows show 9%. So the pilot now decides, at any size from a million rows,
and such input gets the plain shuffle. Without a sample, only a `bucket` field prevents routing.

## Features that it meets

| Feature | Test |
| --- | --- |
| Lookups, selections, unions, broadcast joins, sorts | `RoutedWriteTest` compares generated writes with their queries |
| Volatile calls, ANSI errors, a refuted speculation, exports, `MERGE` | `RoutedWriteTest` |
| Rollbacks, recomputation, failover | The workload `ROUTED_ATTRIBUTION`. Seed 5401, with `RANDOM_MERGE` and `RANDOM_DELETE`: 19 jobs, 92 faults, 5 jobs with a rollback, 13 with a failover, no violation |
