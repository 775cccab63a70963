# Seeded draws depend on the plan

Scripts: `recovery-1-seeded-delete-loses-rows`, `recovery-2-filter-pushed-below-seeded-draw`, `recovery-3-seeded-split-over-union-or-sort`,
`recovery-4-seeded-draw-beside-window`, `sql-1-later-filter-changes-seeded-split`, `sql-3-seeded-split-overlaps-after-insert-or-order-by`.
Found by the models that tested recovery and SQL. The same cause explains a known bug and the leads on the shared filter and on `LIMIT`.

## Symptom and cause

Archiving `WHERE rand(7) < 0.8` and then deleting by the same condition lost 14% of a table. A filter above a sample changed the sample.
A draw hashed the task and the position in it, or the columns that were left after pruning ([the first design](../../seeded-draws.md)). Each rewrite
and each choice of a task count could change it, and the planner refused only the shapes that someone had listed.

## Fix

`SeededDraws` runs before the optimizer and gives each row a key as an ordinary column. The call becomes a pure function of it, so a rewrite
that preserves rows preserves draws. The special cases in stage planning, late materialization, co-partitioning and the shared filter are deleted.

| Decision | Reason, and the alternative |
| --- | --- |
| A stored row: its file and position. Text files use the record's byte offset | A split of a text file does not know its line number. The file is named by its relative path: an index would shift with an append, and a URI with a copy |
| A join: the XOR of its inputs' keys | It does not depend on the written order of the joins. An input that shares a table with the other is salted, or equal keys would cancel |
| A group: its least key | A hash of the group's values would need them at the draw, and so prevent late materialization in the main job |
| A row keeps its key through `UPDATE` and `MERGE` | `UPDATE ... rand(7) < 0.8; UPDATE ... rand(7) >= 0.8` must reach each row once. Repeating a `DELETE` in one script therefore deletes nothing more |
| The key is salted above an operator that selects rows by the same seed | A sample of a sample must be independent |
| Sorts and row numbers broke ties by the key ([since narrowed](ties-differ-between-statements.md)) | The other columns differ between two statements |

`KeyOrigins` describes how each key is computed. Two calls with one seed that share a table are refused unless the descriptions agree.

The generated scripts found two mistakes in the first version. An aggregation that read a draw marked all its results as drawn, so a filter on any of them
salted one part only. A sort by a draw still counted after a second sort had replaced it.

## Cost

All seeded values change. One seed on `t` and on `t JOIN u` in one script is now refused. Each shuffle below a draw carries 8 more bytes per row and seed, and a plan has one more
number per file. The hash table of `DrawKey` is gone, filters after a draw prune files, and partitions below one can be split. The operator stays for logged plans.

The main job with `RAND(42)` on 2 million simple clicks and 4 cores took 10.2, 10.1 and 10.2 CPU seconds, against 9.9, 11.9 and 11.3 for the release,
in alternating runs at a load average near 55. Other changes lie between the two builds.

Tests: `SeededSplitTest` (generated scripts over Iceberg, CSV, JSON and ranges, with other settings for each part), `SeededDrawTest`, `RealisticWorkerLossTest`.
