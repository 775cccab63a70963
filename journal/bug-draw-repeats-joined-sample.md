# A draw above a join with a sample repeated the sample's draws

Script: `recheck-21-sample-after-anti-join-is-empty`. Found by a model that tested [the fix of seeded draws](bug-seeded-draws-depend-on-plan.md).

- **Symptom.** `(t ANTI JOIN test) WHERE rand(42) < 0.2` was empty if `test` was `t WHERE rand(42) < 0.2`.
- **Cause.** A join that keeps one input's key salted it only if its condition read a draw, not if draws had selected the other input's rows.
- **Fix.** `DrawBinder.findJoinedDraws` looks for calls below the other input that draw by the kept key. A semi, anti or inner join and `MERGE` then salt the key. An outer join or subquery keeps all rows, so the salt waits for a filter on its columns. The salt covers all those calls, so a third sample is independent of the second.
- **Failed attempt.** The anti join that applies a `DELETE` or `UPDATE` was salted too, and the generated archive scripts lost rows. It is exempt.
- **Unchanged.** A row keeps its key through a `DELETE`, as documented. A second sample by the same condition after deleting the first in one script is empty.
- **Cost.** One hash per row.
- **Tests.** `SeededSplitTest.drawIsIndependentOfTheSampleThatAJoinMatched`, `drawEqualsTheSamplesIfNoJoinSelectedByIt`.
