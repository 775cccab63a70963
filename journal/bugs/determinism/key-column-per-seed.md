# Many seeds exhausted the heap or the planner's time

Script: `recheck-23-many-seeds-exhaust-heap-or-planner`. Found by a model that tested [the fix of seeded draws](seeded-draws-depend-on-plan.md).

- **Symptom.** 150 samples of one view ran out of memory, and 500 seeded columns exceeded the planning limit.
- **Cause.** Each seed added its own copy of the key, so a view's shuffle had a column and a reader per seed.
- **Fix.** All seeds share the key of a plan that has no seeded call, and reads no rows that the script has added to or changed in a table. Above those, each seed still has its own column.
- **Cost.** None.
- **Tests.** `SeededDrawTest.seedsShareTheKeyColumnOfAView`, `drawsDoNotDependOnOtherSeeds`.
