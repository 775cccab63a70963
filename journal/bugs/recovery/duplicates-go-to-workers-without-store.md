# Duplicates go to the workers that lack the store

Found on [100 machines](../../limits-on-100-workers.md), where the job took 86 s instead of 22, and by a model tester with six of eight workers cut off: 57 s instead of 9.

**Cause.** A duplicate went to the least loaded worker, or to the idle one with the latest success. The workers without the store are the idle ones, and succeed in every stage that only reads shuffles.

**Fix.** The leader records each worker's latest success with the store. After a wait for the store, only a worker with such a success since the wait began gets the duplicate.

Tests: `StoreOutageTest.workersThatAreOvertakenTwiceWhileTheyWaitForTheStoreGetNoBatch` and `onlyAWorkerWithTheStoreRepeatsABatchThatWaitsForIt`. The first version of the second also passed without the fix, because the workers without the store still had stalled batches, which the old rule saw.

That took the tester's job to 15.0 s, against 5.1 s on the two healthy workers alone: every stage still gave the six a batch, because their slowdown was the median. So a worker that is overtaken twice without such a success
gets no batch for 10 s, which gave 9.5 s against 4.4. A probe of the store from every waiting worker would react sooner, but was not built: behind a saturated store it would exclude healthy workers in jobs without a fault.
