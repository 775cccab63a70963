# Seeded draws

This first design was replaced by [row keys](bugs/determinism/seeded-draws-depend-on-plan.md).

## Problem

Spark jobs often salt with `RAND(42)`, which 0.2.0 refused: Spark's generator advances in arrival order, so a recomputed
task gives its rows other values. A draw that does repeat would also make the main job's only `RANDOM` stage deterministic,
so that a lost worker costs a repair and not a rollback. Unseeded `RAND()` keeps its rollback rule.

## Options

Only the chosen ones were built; the others were rejected by reasoning.

| Key of a row | Result |
| --- | --- |
| A counter in arrival order | Unsound after a shuffle. **Chosen directly after a scan**, whose order is fixed: it needs no hashing, and a sample does not depend on the columns that the query reads |
| A hash of the columns | Equal rows get equal draws. After column pruning, all rows of a hot key can be equal, which defeats salting |
| The hash and the occurrence index among the task's equal rows | **Chosen** elsewhere. Equal rows are interchangeable, so any order gives the same multiset. The task index is added only if equal rows can be in different tasks |
| The same after a shuffle by all columns | Independent of the cluster's size, but adds a shuffle, and sends all rows of `count(*)` to one task |
| The position in the table | Independent of the task count, but row ids count from the start of a task, and text files have none |

Two different rows of a task can share a 64-bit hash. Their draws may then swap in a recomputation, which fails the fingerprint
and causes a rollback. It cannot give a wrong result.

## Decisions

- **The call stays volatile in the logical plan.** Only stage planning replaces the seed by `key ^ constant`. No rewrite needed a
  change, and a call that still has its seed afterwards (a lambda, a join condition, `VALUES`) is refused. Evaluating it as
  `RAND()` would have ignored the seed silently.
- **The constant includes the number of seeded calls below the last operator that changed the rows.** With the seed alone,
  `SELECT rand(9) FROM t TABLESAMPLE (50 PERCENT) REPEATABLE (9)` could return only values below 0.5. The first version numbered
  every call, which made `rand(42) = rand(42)` false.
- **One seed under different conditions is refused.** We guessed that Spark's calls are always equal. In Spark 4.3, a call advances only when it is
  evaluated: `WHERE rand(1) >= 0.2 AND rand(1) < 0.3` kept 253 of 1,000 rows. Equal draws would differ from Spark, and independent ones
  from the author's intent, and from Spark if the condition always holds.
- **Draws with one seed over the same files share a task count**, because a union or a broadcast could change that of one scan only.
  Over a shared view the key hashes the columns that each reader keeps, so readers with different columns are refused.
- **A spill keeps the row order.** Hash partitions, as in `DISTINCT`, would reorder the output of a sort. The operator spills the rows
  once, sorts (hash, position) pairs, and sorts the keys back by position.
- **Digests.** Late materialization groups by digests whose keys differ per job. They are pruned before the draw, but they also choose
  the task, which is easy to miss. In the main job the least row id of a group shows that equal rows share a task, so the task
  index is omitted. Where the planner cannot show that, it takes the plan without late materialization.
- **`STAGE_ATTEMPT_ID()`** is constant within an attempt, and only a rollback starts a new one, so it does not prevent a
  recomputation. It is exempt only beside a seeded draw: on its own, 0.2.0 documents it as `RANDOM`, and it serves to observe rollbacks.

## Cost

The main job on 8 files of realistic clicks (2.3 million rows in the salt stage), late-materialized, with `checkpoint=never`, on one worker
with 3 slots. Four alternating runs after one for warm-up, on a machine with a load average near 100; CPU seconds, median and range:

| | `RAND()` | `RAND(42)` |
| --- | --- | --- |
| Salt stage | 1.04 (1.00 to 1.13) | 1.31 (1.26 to 1.36) |
| Whole job | 13.9 (13.5 to 14.3) | 14.2 (13.6 to 14.3) |

The key costs about 115 ns per row, or 2% of the job's CPU time. The estimate was 45 ns. Runs in fresh processes were too noisy
to compare: 25 to 40 CPU seconds. Not tried: hashing only the row id and the joined columns, and omitting the table for rows that are known to be unique.
