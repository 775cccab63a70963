# A short job exceeds 2.5 times after a silent loss

Known bugs. A model that ran stress tests saw a job of 3.3 s take 4.98 times as long. `benchmarks/worker_loss.py` measures it.

- **Measured.** [24 faulted runs](../../performance-0.3.0.md#worker-loss-on-one-machine) on 20 workers stayed within 2.21 times their round's run without a fault.
  On both clusters, the first silent loss caused a rollback, and no later loss did.
- **Cause.** A rollback waits for the lease of 10 s. `checkpoint=auto` minimizes the expected time, so it does not copy a short job's random stage until losses have raised its estimate of their rate.
  That agrees with the runs; their timelines were not kept.
- **Fix.** P5 bounds every run, not the mean. On 20 or more workers, where one worker is at most 5%, a job copies its nondeterministic stages if a lease and a repetition of the job would exceed the bound.
  In the timed model, the five runs with a loss take 0.97 to 1.32 times as long as the one without, instead of 3.6 to 3.9.
- **Not built.** A shorter lease turns pauses into rollbacks, which count toward `rollback.limit`. Smaller clusters still copy nothing in a job of seconds, as `FirstJobTest` requires.
- **Test.** `FirstJobTest.aJobOfSecondsKeepsPromiseP5`.
- **Real processes.** On six new clusters of 20 workers, alternately, the first silent loss took 4.5, 4.5 and 3.3 times as long before the fix, each with a rollback, and 1.1 times after it, with none.
- **Cost.** Without a fault the job took 3.3, 3.3 and 4.6 s before, and 3.3, 7.2 and 3.6 s after. The host was contended in the slowest run of each.
