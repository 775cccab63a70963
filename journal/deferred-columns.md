# Deferred columns as a property of every operator

## Problem

Release 0.4.1 planned four whole variants of a job, each for one shape of SQL, and chose among them by guessed sizes. Of 26 ordinary spellings of the main job, only 7 kept its plan, and 11 shuffled every URL
two to five times. A date filter that keeps 93% of the rows was enough, because it was guessed to keep 33%.

## Design

`planner.deferral` handles one [row source](../docs/internals/architecture.md#deferred-columns) at a time, the largest first.

| Part | Job |
| --- | --- |
| `ColumnNeeds`, `Trace` | Which columns each operator passes on, so that a row id can replace them |
| `FlowAnalysis`, `RowFlow` | What each operator does with the inactive rows of a sparse source |
| `Placement`, `Propagation` | A set of plan edges with a lookup. Where an operator cannot take its input, a lookup is added below it, and the pass repeats |
| `DeferredPlanBuilder` | Adds the id everywhere, lets each lookup define all traced columns again, and leaves the rest to column pruning |
| `PlacementSearch` | Estimates the stages of the default placements, and keeps each single change that is cheaper |

| Question | Choice | Rejected |
| --- | --- | --- |
| What does a placement cost? | The estimate of its real stages, in 5 to 25 ms in a cold JVM. The main job needs three | A dynamic program over logical costs, which must predict every shuffle. Here a wrong prediction only misplaces a default. Not built |
| A dimension join or a filter below the lookup | The default row passes it, and the lookup repeats it for the inactive rows | Moving the join above the lookup, which a shared view or a draw in between forbids |
| Ties of a window | The rows that tie in the narrow columns look up their values | A hash of the tie columns, which changes the winners. Speculation, which needs a lookup of all rows |
| `RAND()` in a column of its own | The call stays, and inactive rows omit it if no result shows its value | Moving it into its `CASE`, which is wrong after a join that repeats rows |
| An expression over the source's columns | It moves into the source, which evaluates it for all rows if it can fail | Recomputing it after the lookup, which loses the errors of rows that a join drops |
| Different tables below a union | One source, which each input filters by an index. Each input so scans all narrow columns | A lookup per table, between which half of the wide rows move |

## Measurements

Two million realistic clicks (307 MB), two workers of two cores, a broadcast threshold of 8 MiB, on a loaded machine. CPU is the tasks' seconds in two alternating runs. Bytes are relative to the input files.

| Job | CPU s in 0.4.1 | Now | Shuffle in 0.4.1 | Now | Random stage in 0.4.1 | Now |
| --- | --- | --- | --- | --- | --- | --- |
| The original | 5.3, 5.1 | 5.4, 5.3 | 0.35 | 0.37 | 0.03 | 0.03 |
| `row_number` | 7.6, 6.2 | 5.4, 5.2 | 3.15 | 0.45 | 1.54 | 0.03 |
| `dimension_left` | 7.4, 7.2 | 6.5, 6.2 | 0.71 | 0.40 | 0.25 | 0.03 |
| `draw_column` | 5.8, 5.9 | 4.4, 4.8 | 0.40 | 0.35 | 0.22 | 0.03 |
| `hot_from_view` | 6.8, 7.1 | 6.2, 6.5 | 0.72 | 0.42 | 0.18 | 0.02 |
| `salt_every_row` | 6.3, 6.0 | 6.0, 5.4 | 0.39 | 0.14 | 0.22 | 0.01 |
| `second_output` | 6.9, 6.5 | 5.6, 5.5 | 0.64 | 0.40 | 0.26 | 0.03 |
| `combined` | 15.7, 13.9 | 12.9, 12.8 | 8.44 | 0.63 | 1.67 | 0.03 |
| Hot and other clicks in a `UNION ALL` | 7.4, 7.0 | 7.0, 7.1 | 1.60 | 0.45 | 1.57 | 0.03 |
| `NOT IN` below `DISTINCT` | 6.1, 6.2 | 5.8, 5.2 | 3.02 | 0.35 | 1.48 | 0.03 |
| `GROUP BY click_id` with `max` of each column | 8.0, 7.7 | 8.1, 8.5 | 3.15 | 0.94 | 1.54 | 0.28 |
| Sessions by `lag` and a running sum | 8.0, 7.4 | 7.5, 6.7 | 2.23 | 0.36 | 0.00 | 0.00 |
| A rank over a union of two tables, one with a dimension | 10.9 | 9.1, 9.2 | 2.64 | 0.39 | 0.00 | 0.00 |

The gains include those of the row sources, which these plans use. The original's extra bytes came from a digest that was not shortened below a view, which is fixed.

## Wrong guesses

- **A margin for narrow rows only where no dense placement wins.** The cost of a random stage's bytes made the estimate of a sparse plan 0.52 on 5 million short, regular clicks, and that of a dense one 0.77. In three runs each, the plan without
  lookups took 4.0 to 4.6 CPU s and the sparse one 4.9 to 5.2; the dense one took 5.3 and 5.4. The margin now applies to every placement, and falls with the row's width.
  That width must include the keys of a `DISTINCT`: without them, a report that reads no URL shuffled all URLs.
- **A shuffled byte has one price.** The main job's keys shrink to 0.41 of their estimate, and whole rows to 0.76. The model chose wide shuffles by a few percent, until it counted wide columns twice.
- **Guesses that are too low favor the wide plan,** since a lookup reads all pages whatever the filter keeps. `NOT IN` was guessed to keep 20% of the rows, and a third of all rows to tie.
- **Looking up ties saves CPU time.** It decompresses the wide columns twice. Numbering each visitor's clicks took 6.0 CPU s against 6.2 to 7.0, which is within the noise. The gain is in the shuffle: 0.26 of the input against 2.35.
- **Every expression can move into the source.** The key of a seeded draw then kept `DISTINCT` out of the shuffle that finds the active rows.

## Not built

- A window or a general aggregation below the draw makes the source dense, with a random stage of 20 to 28% of the input. Treating the groups of one row as inactive would avoid that.
- After an inner dimension join, all matches of an as-of join are active, not only the best: the random stage had 6% in place of 3%.
- The cost counts neither the store's rate for remote input, nor the workers' disk space.

## Tests

| Feature | Test |
| --- | --- |
| Rows and error codes in every mode, with spills, skew splits, seeded draws and speculation | `DeferralDifferentialTest`, `EnrichmentDifferentialTest` |
| Kills, rollbacks, two outputs and `COMMIT` | `DeferralWorkerLossTest` |
| Fingerprints; calls of user functions | `EnrichmentDifferentialTest`; `ExceptionRowsTest`, `CallCountTest` |
| Iceberg input, `MERGE`, partitioned writes, and each variant's bytes | `VariantPlanTest` |
| DataFrames | `DataFrameTest` |
| The operators that ids pass, and `explain` | `DeferralPlacementTest` |
