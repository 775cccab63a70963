# Filtering a shared view by the keys of its readers

## Problem

The main job stores `salted_clicks` once and reads it twice: for the join with orders, and for the outer join with the credits. That is 1.0 GB written
and 2.0 GB read for 26 million realistic clicks, although only 36% of them have a visitor with a completed order. On 60 one-core VMs these three stages
took 16 of 68 s. Semi-join reduction could not help, because it stops at a shared plan and at the preserved side of an outer join.

## Design

- **One input must limit all readers.** The credits' visitors are traced back to the join with orders, so a click whose visitor has no order matches in neither join.
- **Preserved rows stay, without the columns that only a match needs.** After late materialization those are `click_id`, `visitor_id` and `click_ts`.
  A NULL key then makes both joins skip the row, so no operator is new. If no reader preserves rows, they are removed.
- **Those rows are partitioned by task,** since a hash would send 64% of the table to one partition. No distribution has to record that: a masked column is
  by definition not read above an outer join, and is not NULL above an inner one.
- **The filter sits above the view's plan,** so `RAND()` is still drawn once for every row. The orders become a shared stage, and the filter is a broadcast edge.
- A split into two outputs, of which the passing rows go directly to the last stage, would also skip one narrow shuffle. A stage has one output, so it was not built.

## Measurements

26 million clicks, seed 101, two workers of two cores on a loaded machine. CPU seconds are those of the stages that differ: orders, filter, draw and both joins.

| Version | CPU s, without | CPU s, with | Shuffle written, MB | Shuffle read, MB |
| --- | --- | --- | --- | --- |
| The filter from generic bit functions | 19.4, 16.5 | 26.5, 23.8 | 1,810 to 1,256 | 2,608 to 1,616 |
| A vectorized `&` and `bloom_mask`; joins look up only non-NULL keys | 17.7, 20.0, 19.8 | 21.6, 22.4, 21.6 | The same | The same |

**The wrong guess was that it would also save CPU time,** by an estimated 3 s. Packing an identifier had meanwhile become so cheap that the writer's cost is
mostly per row, and it stayed at 3.1 s. The probe adds a hash (0.6 s), a join (1.0 s) and three `CASE` expressions (1.0 s).

At worst 4 CPU s for 1 GB pays below 250 MB/s of network per core, and the design target has 80 MB/s at best. So preserved rows are filtered where the coordinator
accepts remote workers, and not on one host. That choice follows from this arithmetic, and was not compared on VMs.

## Limits

- The filter has at most one key per byte of `join.broadcast_threshold`, or 32 million by default. The 30 TB job has more orders, and gets no filter.
- Without distinct counts the estimator assumes that every key has a match before the other side's filters. It chooses the filter here only because it takes
  `status = 'completed'` to be more selective than it is.
