# A short job exceeds 2.5 times after a silent loss (open)

Known bugs K15 and K16. A model that ran stress tests saw a job of 3.3 s take 4.98 times as long. `benchmarks/worker_loss.py` measures it.

- **Measured.** [24 faulted runs](../docs/performance.md#worker-loss-on-one-machine) on 20 workers stayed within 2.21 times their round's run without a fault.
  On both clusters, the first silent loss caused a rollback, and no later loss did.
- **Cause.** A rollback waits for the lease of 10 s. `checkpoint=auto` minimizes the expected time, so it does not copy a short job's random stage until losses have raised its estimate of their rate.
  That agrees with the runs; their timelines were not kept.
- **Not built.** A shorter lease turns pauses into rollbacks, which count toward `rollback.limit`. Always copying nondeterministic stages would replace the lease by the reaction time, at a cost to every short job.
- **Test.** `FirstJobTest.aJobOfSecondsKeepsPromiseP5`, an expected failure.
