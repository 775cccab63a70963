# The docs contradicted each other in 17 places

Found by a model that listed the documented promises. No script. At first, twelve were resolved by describing the code. In X5 and X6 that
dropped a guarantee, so the code was changed instead. The change for X6 was undone.

## X5: a random batch was accepted without its copy

- **Symptom.** With `checkpoint=auto` and either `checkpoint.target=store` or `rollback.limit=0`, a stage's last batches were accepted while their uploads were late. A loss then caused a rollback, or failed the job.
- **Fix.** [Early acceptance](../../checkpoint-policy.md#what-failed) is deleted.
- **Cost.** Consumers wait for late uploads. The rule had gained 4% in the timed model when it was added; not measured again. `FirstJobTest`'s bound of 1.08 for that target holds.
- **Test.** `RecoveryTest.lastRandomBatchesWaitForLateUploads`, which failed before the fix.

## X6: `checkpoint=always` permitted a rollback

- **Symptom.** With `checkpoint.target=peer`, losing three holders rolled a stage back.
- **Undone fix.** Sending nondeterministic stages to the store overrode an explicit, documented setting, and broke the set-up of `stress-11`. The guarantee holds for the other targets. A damaged checkpoint counts as lost, because its draws cannot be repeated.
- **Test.** `RecoveryTest.checkpointAlwaysSurvivesTheLossOfAllWorkers`.
- **Changed test.** `peerCopiesOfARandomStageSurviveAnyTwoLosses` gets its peer copies from `checkpoint=auto` after an outage. Its assertions are the same. Two other models checked that.

## The others

X3, X7, X10, X12 and X14 hold in their stronger form. In the rest, one statement was a summary that omitted a documented rule:

| | The summary | Why the rule stays |
| --- | --- | --- |
| X1 | Data errors are not retried | Without a quorum, one broken worker could fail a job with `CORRUPT_INPUT` |
| X2 | Only a loss after a lease causes a rollback | A changed fingerprint must roll back for P1. A closed connection is promised to be a loss after 1 s |
| X4 | Only P5 depends on a clock | P3 itself names 10 minutes. The statement is about safety |
| X8 | A seeded draw is `RANDOM` | A `DETERMINISTIC` stage is the stronger statement, and is true |
| X9 | A random view is evaluated once per job | It would return stale rows after the script has changed its input |
| X11 | A user function is called once per row | A recomputed task must call it again. `SELECT f(x) ... GROUP BY f(x)` needs equal deterministic calls to be one value |
| X13 | Usage errors have exit code 2 | A job that fails has exit code 1, and credentials or limits can fail only once it runs |
| X15 | A job does not depend on its client | SIGINT and SIGTERM to `run` are documented requests to cancel. SIGKILL and a closed terminal leave the job running |
| X16 | A worker copies its data on SIGTERM | `checkpoint=never` is the user's request that nothing is copied |
| X17 | `rollback.limit` bounds a stage's rollbacks | Counting each would let one outage use up the limit (F13), and so fail jobs that succeed now |
