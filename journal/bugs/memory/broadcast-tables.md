# The broadcast tables of concurrent jobs exhausted the heap

Found by a model tester (`limits-1`). Fifty concurrent joins of six small dimensions killed workers with 1 GiB.

**Cause.** A table of up to 1/16 of the broadcast budget was built even if the budget was exhausted, and stayed until its stage ended. Fair sharing keeps the stages of all jobs open on every worker.

**Fix.** While the budget is exceeded, a stage drops its small tables when its last running batch on the worker ends. The tables of idle stages thus fit the budget, and the other stages build theirs once per batch. Beyond 1.5 times the budget, a small table is refused too, and is tried again later.
Evicting the least recently used table was rejected: fair sharing visits the stages in a cycle, so every batch would miss.

**Tests.** `JoinTest.idleStagesKeepOnlyTheBroadcastTablesThatFitTheBudget` and `aSmallBroadcastJoinsPerTaskOnlyWhileTheBudgetIsFarExceeded`.
