# The rollback rule

## Problem

A stage that draws random salts loses a few segments. If only those tasks run again, they draw other
salts. Consumers that have finished hold the old ones, an outer join fills the mismatches with nulls,
and the job reports success. The rule has to decide what runs again, and it has to stay right when
reports arrive late, when several workers die together and when the leader changes.

## Options

| Option | Who does it | Why not |
| --- | --- | --- |
| Rerun only lost tasks | Ray, Ballista | Wrong. Built here as `Protection.ROLLBACK`: 2,496 of 20,000 schedules then fail in a way that a user sees |
| Rerun lost tasks, and roll consumers back if a checksum differs | Spark 4.2 | Keeps one version per task and not per stage, so per-attempt tags disagree. A random stage always mismatches, so the rerun only delays the rollback. Spark also aborts once its result stage has started |
| Restart all consumers of any lost output | Flink batch | Right, but a loss in a deterministic stage discards all later work |
| Make every output durable, and select one attempt per task | Trino with task retries | Right, and needs no rollback. Every job pays for the copies, and a damaged copy has no remedy |
| Labels choose between recomputation and rollback; fingerprints check the labels; checkpoints make rollback rare | Chosen | |

The result stage rolls back like any other, because its files are invisible until the one commit.

## How the known races are excluded

Most of the reported failures in Spark are about timing, not about the rule. Each is answered by having
less state, not by another check.

**No rerun list (F5 to F7).** Spark computes the missing partitions some events after it decides to
resubmit, and a late success in between shortens that list. Here one record replaces the attempt. Pending
tasks, claims and locations belong to an object that the rollback discards, and every report finds that
object through one lookup by attempt number. A test delivers an old success at every position around the
decision, at 60,000 tasks per stage.

**The report does not choose the stages (F2, F8, F10).** A failed fetch changes only what is known about a
worker. `StageNeeds` then derives from the whole graph which stages are needed and which of those have a
loss. So it does not matter which task noticed, or which of its inputs it named. A rollback makes more
stages needed, which may have losses too; the derivation runs to a fixpoint, so they share one record.

**Suspicion is not loss.** A suspected segment may be recomputed, which is harmless if the worker returns.
But that repair may need a random ancestor that lost segments long ago, when nobody needed them, and then a
pause of 1.5 s would cause a rollback. The derivation therefore tracks "needed" and "certainly needed"
separately.

**A repair splits the segment at once.** The first design kept a lost segment until all its recomputed
parts had arrived. Splitting on the first accepted part is simpler: the remainder is a lost segment with a
narrower range, whose id matches no file, so a returning worker cannot bring the original back and ranges
never merge.

**Readers do not wait.** A reader that finds no copy fails, and the leader retries it after the repair.
Waiting readers would keep their fetched data, but they hold the slots that repairs need, and with recursive
repairs no fixed reserve is enough (Ray has that starvation). With checkpoints the reader switches copies
and does not fail at all.

## Limits

A limit per stage alone lets one outage use up the budget, because its deaths are noticed one by one and the
new attempt may already have output on the next victim (F13). Rollbacks within 1 s of a counted one are
free. The window starts at the counted rollback and does not slide, so the total stays bounded. Only the
stage that lost output is charged, not the consumers that go with it.

## Left out

A segment of a random stage that is lost before the seal has been read by nobody, so it could be drawn again
alone. That would spare one rollback of a partly finished stage in a job without checkpoints. It was left out
because "the accepted segments of a nondeterministic attempt never change" is a rule that the simulator and a
reader of the code can check, and the first rollback turns checkpoints on anyway.
