# A busy job log made a backup of several servers repeat its cut

Found by a model tester, before its release.

- **Symptom.** The state and the warehouse were on one MinIO server, and the data in a bucket of two others. Beside about one job a second on overloaded cores, a backup took 17 attempts and 193 s. After 50 it would have failed.
- **Cause.** Only the clock that gives the [instant](backup-compared-two-clocks.md) has no interval in which a write repeats the cut. Among equally coarse clocks, the order of a hash map chose it. 13 of the 16 repetitions were for the state's server.
- **Fix.** The clock of the state is preferred, and then that of the warehouse. Three backups then took 2, 4 and 6 attempts, and none was repeated for that server. The machine's load differed, so their times do not compare.
- **What remains.** A transaction's objects in a data directory, and a state that is itself sharded, still repeat cuts: 5 and 1 attempts in two backups of the latter.
- **Cost.** None.
- **Test.** `BackupClockTest.writesToTheServerOfTheStateRepeatNoCut`.
