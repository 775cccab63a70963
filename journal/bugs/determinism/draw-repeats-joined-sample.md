# A draw above a join with a sample repeated the sample's draws

Scripts: `recheck-21-sample-after-anti-join-is-empty`, `recheck-55-archive-and-delete-draw-differently`, `recheck-56-split-overlaps-after-join-with-statistics`. Found by models that tested [the fix of seeded draws](seeded-draws-depend-on-plan.md).

- **Symptom.** `(t ANTI JOIN test) WHERE rand(42) < 0.2` was empty if `test` was `t WHERE rand(42) < 0.2`.
- **Cause.** A join that keeps one input's key salted it only if its condition read a draw, not if draws had selected the other input's rows.
- **Fix.** The repeated seed is refused, since the plan does not show whether equal or independent draws are meant. `DrawBinder.joinsSample` looks for calls below the other input that draw by the kept key, and a call above such a semi, anti or inner join or `MERGE` is an error. An outer join or subquery keeps all rows, so the refusal applies only after an operator selects rows by its columns.
- **Failed attempt.** The first fix salted the key at these joins. An archive by `ANTI JOIN` and its `DELETE` by `NOT IN` then drew differently and lost rows (`recheck-55`), and a split overlapped after a join that removed no row (`recheck-56`).
- **Failed attempt.** That fix at first also salted the anti join that applies a `DELETE` or `UPDATE`, and the generated archive scripts lost rows. It is exempt.
- **Unchanged.** A row keeps its key through a `DELETE`, as documented. A second sample by the same condition after deleting the first in one script is empty.
- **Cost.** Such scripts need a second seed, or the draw as a column.
- **Tests.** `SeededSplitTest.refusesTheSeedOfTheSampleThatAJoinMatched`, `splitAboveAJoinWithASampleNeedsAnotherSeed`, `drawEqualsTheSamplesIfNoJoinSelectedByIt`.
