# A plan with late materialization failed a valid job

Found by a model tester (`plans-2`, `plans-3`, `plans-6`, `plans-7`). Test: `PlanVariantTest`.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `GROUP BY` of a `DOUBLE` without an aggregate failed with `INTERNAL` | The exception rule redefines the key as `key + 0` under the scan's column id. `ColumnPruner` removed each node's defined columns from what it needs | Only a node that passes its input's columns on removes them |
| 1,100 statements of one stage were refused for 2,000 stages | The limit was hit by a variant that would not have been chosen | With `auto`, a variant that throws is skipped. A forced variant still throws, so that the differential tests see its defects |
| `to_date(...) > x AND h.id IS NOT NULL` failed on the default row of NULLs | Failure was tested after simplification to `FALSE`, but the stage evaluates the original | Each call that the default row reaches must fold to a constant. Branches of a `CASE` that it provably skips are omitted, which the main job's draw needs |
| A guarded join condition divided by zero | With default values an equality read one input on each side, and became a hash key | Such an equality stays a residual condition if it can fail. Wrapping every fallible condition was rejected, because it would hide the bounds of the main job's as-of join |
