# An underestimated broadcast has quadratic cost

A model tester joined the generated clicks with those `WHERE year(click_ts) = 2026 AND month(click_ts) = 12`, which are all of them.
4 million clicks broadcast 827 MiB and spilled 28 GiB, in 19 s instead of 6 s. With 10 million, 7 of 83 tasks finished in 50 s.

## Cause

Each equality counted as a selectivity of 0.1, and nothing reacted to the measured size. The table exceeded the workers' budget, so every task read the whole broadcast.
An `explode`, a many-to-many join, `NOT IN` and the key set of a semi-join reduction could do the same.

## Fix

A job whose broadcast has no bound near the threshold is planned twice. The leader measures the sealed broadcast, and one log record replaces the uncommitted stages by the
fallback, which [plan revisions](../../plan-revisions.md) have since replaced. The fallback's stages have ids of their own, so a late report or segment of the first plan cannot be taken for one of theirs.

| Option | Outcome |
| --- | --- |
| Derive the range of `year()` from the footers | Not built. It corrects one estimate |
| Broadcast only bounded inputs | It would shuffle a fact table for every filtered large dimension. It remains the rule after the commit of a shared stage |
| Read the broadcast once per worker | Not built. The cost would still be workers times size |
| Replace only the join's stage, and return its rows to their tasks | Not built. It needs two shuffles of the probe side, and stage ids between existing ones |
| Plan again at the leader | Not built. The pinned inputs would have to be recovered after a failover |
| A fallback that is logged with the job | Chosen |

On two workers of 2 cores and 1 GiB, the tester's query now spills 309 MiB, and took 3.7 s after a run with `join.broadcast_threshold=0` had taken 5.7 s on the cold workers.

## Costs

A job that starts its fallback repeats its uncommitted work. A job that has one is planned once more, and its logged plan is up to about twice as large.
Log records of version 5 gain `FallbackStarted` and the plan's `fallback`.

## Tests

`FallbackPlanTest` has the kinds of underestimates, a selective filter that stays broadcast, and scripts with `COMMIT`. `FallbackScheduleTest` runs fallbacks under the simulator's faults, and passed 15,000 schedules.
Its first run found that the leader kept the prefetches of the discarded stages, and sent messages about them.
