# DELETE, UPDATE and MERGE

## Problem

A nightly job could not merge late orders or delete a user's rows. Copy-on-write has two steps: find the files in which a row
changes, and write those files again. If the steps see different rows, because the source is random or a stage was rolled back
between them, rows are lost or repeated and the job still succeeds. The set of removed files must also survive a failover.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| How the steps agree | Join twice, once to find the files and once to rewrite them, as Spark does; or join once and identify the rows | Once. Joining twice needs deterministic conditions. One shared relation holds each changed row's address and new values, so `WHERE rand() < 0.1` is right too |
| A row's identity | Late materialization's row id; the file's URI and a position; a number for the file and a position | The last, in one `BIGINT`. A row id depends on the scan's files and tasks, so such a scan cannot prune. A URI would put a long string into each shuffled row |
| How the rewrite learns its files | A decision of the scheduler; or a broadcast semi join on the file's number | The join. It is a lineage edge like any other, and since the number is a partition value, runtime pruning already skips the other files |
| How the commit learns them | A second kind of output stage; or marker rows in the writing stage | Marker rows. A batch reports removals in its list of files, so acceptance, logging, rollback and invariant 5 cover them with no change to the scheduler. One attempt decides what is added and what is removed |
| Several matches | A window over the joined rows; or counting bits | The removed rows are a bitmap anyway. A word with more matches than set bits is the error |
| Conflicts | Iceberg's validation alone; or also our rule for a job that read its table | Both. Iceberg's check, with the filter `true`, also sees the job's own earlier commit under another table name. Ours also sees a rollback. So a concurrent write to another partition fails the job, which a narrower filter could avoid |
| Several statements on one table | Refuse; rewrite the whole table; or combine them | Combine. Pending rows get negative addresses from `monotonically_increasing_id`, which makes that stage `RANDOM`. After a `COMMIT` the table's files are unknown at planning, so that is refused |

The log's version 2, which no release has written, gains the mode `REWRITE` and an optional field of `DataFile`.

## Speed

The table has 20 million orders of 7 columns, in 30 daily files of 286 MB in all. The source is 1% of them, spread over all days; a quarter
of its rows are new. The statement is `WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *`, so every file is rewritten.
All runs used the same 4 cores of a 32-core AMD EPYC VM whose **load average was 44 to 109**, so CPU seconds are the better measure.

| Engine, in alternating runs | Wall s | CPU s | Files |
| --- | --- | --- | --- |
| Spark 4.1.4, Iceberg 1.12.0, `local[4]`, 16 shuffle partitions, one session | 44.8, 28.7, 25.5 | 153, 97, 88 | 30 |
| Lineal, a new process each time, from submit to commit | 6.4, 7.0, 8.5 | 20, 21, 26 | 78 to 88 |

The ratio of the medians is 4.1, and that of the last pair, with a warm Spark, 3.0. The row counts and checksums were equal.
The writing stage takes 15 of the 18 CPU seconds of Lineal's tasks in the last run. Each change by itself, without the start-up cache:

| Plan | Wall s | CPU s | Files |
| --- | --- | --- | --- |
| As chosen | 13.0, 8.3, 18.6 | 31, 25, 25 | 88 |
| The kept rows are clustered by partition like any output | 20.1, 16.4, 25.4 | 39, 36, 36 | 30 |
| The planner decides whether to broadcast the removed rows, and so shuffles the kept rows twice | 23.8, 22.4, 20.1 | 54, 50, 51 | 30 |
| No semi join of the target with the source's keys | 8.8, 6.8, 9.6 | 25, 23, 27 | 82 to 88 |

My first plan left the anti join to the planner. It estimated 20 million matches for a source of 200,000 rows, and shuffled the whole table.
A forced broadcast of addresses has no bound, but a bitmap has: 16 bytes per 64 rows. The price of not shuffling is more files: a batch's
boundary splits one, and each partition's new rows get their own.

The semi join gains nothing above, and nothing for a filtered source, where the optimizer adds it anyway. I nearly removed it. With a source
table of only the last two days, though, it keeps 20 million keys out of the shuffle: 10.9, 11.5 and 11.4 CPU s against 15.6, 14.6 and 17.3.

## The comparison with Spark

`bin/table-differential` now runs one of the three statements before half of its steps, and in half of its scripts. The first 24 sequences
and a part of a further run found three differences, all of which are Spark's. The generator now avoids them.

| Difference | Cause |
| --- | --- |
| Spark repeats a row that two source rows match | With `NOT MATCHED BY SOURCE` but no `MATCHED` clause it neither checks the matches nor keeps the row once |
| Spark's `DELETE ... WHERE p <> 'a'` removes the partition where `p` is NULL | Presumably its delete by metadata, in which Iceberg's `notEqual` is true for NULL |
| Spark fails with `Cannot find field 1000` | It writes delete files for a table whose former partition column has been dropped |

After that, none of 16 sequences (seeds from 74000 and 75000) differed. Both engines ran 38 DELETE, 41 UPDATE and 61 MERGE statements and failed 17 more;
23 of these met delete files. There were 12 rollbacks, and 233 snapshots were read.

## Faults

`RANDOM_MERGE` and `RANDOM_DELETE` append a job's rows to a table that two clients share, and replace a random part of earlier jobs' rows
by equal copies. Every job's checksum must then hold in every later version.

| Run | Jobs | Committed | Jobs with a rollback | With a failover | Faults | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| Seed 181, files, 4 clients, 3 workers | 48 | 24 | 10 | 17 | 49 | 0 |
| Seed 182, MinIO and REST, 3 clients, 3 workers | 60 | 30 | 9 | 18 | 72 | 0 |

The other jobs were cancelled, lost a race with `COMMIT_CONFLICT` (21 and 14), or met the fault of bad credentials (12).

## Whole files, narrow joins and large bitmaps

`DELETE FROM t` read every row. `MERGE` with the main job as its source shuffled each URL four times. And a rewrite of 1.4 billion rows streamed a broadcast of 22 million words through each of 19,249 tasks.

| Question | Options | Choice |
| --- | --- | --- |
| How metadata proves that all rows match | Iceberg's strict evaluator; a second evaluator of our own; or pruning by the complement | The complement, which includes NULL. A file that pruning excludes for it has only matching rows, so transforms, time zones and truncated bounds need no second implementation. Identity partition values are also folded into the predicate |
| How the commit learns such files | A list in the plan; or a scan that emits one row per file | The scan. Its files are in a split manifest, so the plan does not grow, and its rows are ordinary marker rows. The statement's own scan keeps its predicate, so the conflict checks are unchanged |
| Where the `CASE` over the clauses is removed | In the analyzer; or in the optimizer | I began in the analyzer. But the rules for ties and seeded draws treat a copied column differently from a computed one, so it is an optimizer rule after them |
| Clauses that copy different columns | One `CASE` above two lookups; or a union of the clauses | The union. The second lookup's shuffle would carry the first one's wide columns |
| An upsert that writes its source directly, and joins only for the bitmap | | Not built. A source row that matches two target rows is written twice, and by the stages' times, finding those costs what the general plan's two narrow shuffles do |
| How a large bitmap reaches the rewrite | Row ids and a selection; or addresses, sent to each task of their file | Addresses. A scan with row ids cannot skip the unaffected files. A word is repeated once per task of its file: 8 bytes per row for files of 512 MB and tasks of 16 MB |

2 million realistic clicks, one warm worker of 4 cores, three alternating runs on a loaded machine:

| Statement | 0.4.1: CPU s; shuffle MB | Now |
| --- | --- | --- |
| `DELETE` of all 1.8 million rows | 0.83, 0.83, 0.92 | 0.06, 0.04, 0.04 |
| `benchmarks/variants/merge.sql`, with deferred columns | 10.5, 9.9, 10.5; 1,991 | 7.0, 6.8, 6.7; 192 |

The optimizer used to give each reader of the changed rows its own copy of the join, because a sum in the source can fail. One join for a statement that adds all its changed rows took the shuffle from 224 to 192 MB.
The rest is mostly Parquet: 40% of the Java samples are in the reader, because the 0.5% of the target's rows that remain touch every page. The division of the bitmap was tested for its rows, and not timed at scale.

`MetadataDeleteTest` compares generated predicates with the scanning `DELETE`, on evolved partitions, branches and scripts, and destroys the files that must not be read. `RowChangePlanTest` compares generated scripts
across plans. Six new sequences of `bin/table-differential` (seeds from 541000) had 13 `DELETE`, 12 `UPDATE` and 33 `MERGE` statements, and no difference.
