# Row sources and selections

## The problem

A lookup knew one Parquet scan with filters, and exception rows one `DISTINCT` above it. With `ROW_NUMBER` in place of `DISTINCT`, a union of two tables, `lower(url)` or JSON input,
every URL crossed two shuffles, and the random stage was 50 times as large.

## The decision

One leaf, `SourceRead`, stands for any subplan that a task can repeat. A deduplication is part of it: its stages list the dropped row ids by scan task, and every read skips them.
So the search for lookups needs no rule for unions, computed columns, ties or errors below that leaf.

| Question | Choice | Alternative |
| --- | --- | --- |
| Which rows does a selection list? | The dropped ones, 2.4% in the main job | The kept ones, which allow a partial top-N, but send an id per row. The planner uses a selection only where most rows are estimated to stay |
| Where does the list go? | To the scan's task | A broadcast grows with the input |
| What breaks ties? | The documented order of values. The first attempt assumes that tied rows are equal | A hash of the other columns would change results, and decompress every URL again |
| What does a refuted attempt do? | It looks up the tied rows only | Shuffling all tie columns would fill the disks that the plan is meant to spare |
| Who raises the error of a deferred cast? | One checking read, which each task reads to its end | Inferring from the plan which reads end early. A join with an empty build side never opens its probe side |
| How is a text copy read in order? | Pages with consecutive ids pass, and the rest is sorted | The shuffle promises no order, and a sort of every task copies all wide rows |

## Measurements

Two million realistic clicks, two warm workers of two cores, three alternating runs. The machine's load was 40 to 140 on 32 cores, so CPU times of the tasks vary by 20% or more, and wall times mean little. Bytes are repeatable.
A comparison is within one series unless it says otherwise.

| Variant | Plan without a row source | With it | Task CPU s without; with | The original in that series |
| --- | --- | --- | --- | --- |
| `ROW_NUMBER` | 966 MB of shuffle, 473 random | 137 and 8.8 | 5.8 to 6.8; 5.1 to 5.2 (two series) | 113 and 8.8 MB; 4.6 to 5.2 s |
| `dropDuplicates` | 966 and 473 | 129 and 8.8 | 6.2 to 7.0; 5.1 to 5.7 (two series) | 5.1 to 5.5 s |
| `ROW_NUMBER` with a map and a struct | 1,092 and 535 | 137 and 8.8 | 9.0 to 9.4; 7.3 to 7.9 (two series) | |
| `NOT IN` before `ROW_NUMBER` | 927 and 454 | 132 and 8.4 | 6.7 to 7.3; 4.8 to 5.3 (two series) | 4.1 to 4.6 s |
| JSON | 966 and 473 | 599 and 8.7, of which the copy is 487 | 7.6 to 8.3; 7.4 to 8.5 | |
| `UNION ALL`; `lower(url)`; URL parts in `DISTINCT`; a struct in `DISTINCT` | | 112 to 115, and 8.8 to 9.1 | | |

The copy of a text input saves disk bytes and rollbacks, but no CPU time. Decompressing and parsing the JSON is 45% of the job.

Data with unequal ties, as a union of the clicks and copies of 2% of them:

| Copies | Plan | Task CPU s | Equal copies in that series |
| --- | --- | --- | --- |
| Other URLs | Speculation, refuted by the last stage | 8.3 to 8.9 | 4.3 to 5.4 |
| Other URLs | With the early comparison of a sample | 6.6 to 8.0 | 5.5 to 6.2 |
| Other URLs | No speculation | 6.0 to 7.7 | 5.5 to 6.2 |
| One row with another URL | Speculation, refuted by the last stage's sum | 12.9 to 14.2 | 5.5 to 6.2 |

The last row is the worst case: 2.3 times the CPU time, once. The output table then remembers the refutation for 90 days.

## What failed

- The first version sent all rows of a key to one task, where the top-N that it replaced had a partial step. A NULL key with 2% of 30 TB would have exceeded a window's 2^31 rows. Frequent keys are now spread, and their local winners become candidates. The sample costs 0.04 CPU s.
- A row id as the last sort key preceded the comparison of the zeros' signs, so `-0.0` could lose its tie. The generated test found it. The signs are now explicit keys.
- A data error restarted every speculating ancestor, also one that an earlier commit had used. That could not happen while a source had one lookup.
- Checking eight bytes of a URL per branch made `parse_url`'s scan slower, 267 to 276 ns against 235 to 254, and was removed.

## Features that it meets

| Feature | Test |
| --- | --- |
| Fingerprints, spills, skew splits, task fusion, deletes, DataFrames, ANSI errors | `RowSourceDifferentialTest` |
| Labels, seeded draws, several commits, `LIMIT`, frequent keys | `SourceSelectionTest` |
| Kills, recomputation and rollback of the random stage | `RowSourceLossTest` |

Not built: parsing a text input again where the disks have no room for its copy, and spreading a `DISTINCT` in which one row repeats very often.
