# Recovery tuning

- **Direct checkpoint reads alone failed in the simulator.** With every reader fetching a dead worker's slices from the
  store, the 30 TB job made 75 to 211 million requests and did not finish under 5% kills. Restoring those segments onto
  the remaining workers cut that to 2 to 5 million, and the job to 1.23 to 1.39 times its base time.
- **Fixed timeouts failed on real machines.** A saturated one-core worker missed the 1.5 s suspicion timeout without any
  fault, which started a recomputation. The suspicion and loss timeouts now grow with late heartbeats, up to 6 and 19 s.
- **Time in a worker's queue counted as straggling,** which duplicated 15 healthy batches in one run. It no longer counts.

The remaining defaults of `SchedulerConfig` have no recorded measurement of their own.
