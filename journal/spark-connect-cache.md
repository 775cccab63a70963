# A cache that keeps its rows

## Problem

Each action is a job, and the consistency promise covers one job. The first `cache()` stored nothing, and so had to refuse every query with a draw, which is the case that needs it most.

## Storage

| Option | Verdict |
| --- | --- |
| A query's result files | They hold every type, but expire after 10 minutes, and the leader would list and copy each one. Not built |
| An export | Needs an atomic rename, which S3 lacks. Not built |
| **An Iceberg table in the state directory** | Chosen. The commit, the cleanup of failed attempts, manifests and pruning exist. Types that Iceberg lacks are cast and cast back |

The entry's random id names the table and is the job's submission key, so concurrent actions and later leaders follow one job. Discarding the rows means giving the entry another id.

## Matching

| Option | Verdict |
| --- | --- |
| Equal plans, as in Spark | Spark seeds each `rand()` during analysis. Here two separately built samples would have equal text, and would share one draw |
| Substitution in the translator | Misses SQL, and views that were defined before `cache()` |
| The client's plan id | A second process in the same session counts from 0 again |
| **Plan id and digest, substituted in the analyzer** | Chosen. A view stores a key in each step; other requests only where the session has an entry |

No definition is stored. The job that fills an entry is the reader's own script, planned with one output: the first unstored relation that its analysis meets.

## Invalidation

Comparing source versions at each read would redraw between two writes whenever another process commits. So, as in Spark, only the session's own writes and `REFRESH` discard rows. The sources are recorded before the job starts, so that a write that ends during it is noticed.

A write outlives its client's connection. At first only the request that reported its success discarded rows, so after a lost client a cached table stayed stale. The session now records the key of each pending write, and the next action handles those that have ended.

## `randomSplit`

The first plan was to store only nondeterministic inputs. But a seeded draw depends on the row's file and position, so `cache()` or `unpersist()` between two parts would have made them overlap. The input is now always stored, with its draw. That costs one copy.

The key was at first the seed and the input, so the same call after an `INSERT` returned 100 of 200 rows. Discarding the rows at a write would instead break a split whose first part overwrites its source. The protocol does not say which call a part belongs to, but the plan ids of one call are consecutive. So a write only marks the entry, and parts with later ids get a new one. That is exact for up to three parts; [a bug note](bugs/determinism/split-part-gets-later-rows.md) has the rule for more.
