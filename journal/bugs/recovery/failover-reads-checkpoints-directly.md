# After a failover, every batch reads a lost worker's checkpoints itself

Found by a model tester (`restore-1`). With a worker paused during a failover, batches made about 1,000 direct checkpoint reads, and the job ended 53 to 71 s after the fault.

**Cause.** No restore starts while a new leader waits for registrations, and the limit on direct reads counted only running restores.

**Fix.** During that wait, each needed segment without a holder counts toward the limit, and an adopted batch that still fetches is postponed. The script then had 119 reads, and ended 14.5 s after the fault.

**Cost.** If many holders are absent, their readers wait until the registrations end, at least 3 s.

Test: `StoreOutageTest.aNewLeaderRunsNoReaderOfManyCheckpointsWithoutAHolder`.
