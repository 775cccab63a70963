# Three silent sources excluded their healthy readers

Found by a model tester in the new handling of [partitions](../../partitions.md). Three of 20 workers dropped packets while a stage of one task read from them. The query took 24.7 and 30.2 s, against 10.1 and 12.4 s with 0.4.0.

**Cause.** The readers' side was sized by the readers that had reported. One batch and its duplicate are fewer than three sources, so the readers were excluded, and so were the next ones.

**Fix.** If the silent sources are under a third of the workers, all other workers count for the readers' side. Without that condition, `PartitionTest` fails. The fix was checked in the simulator, and not timed on real processes.

**Test.** `WorkerPartitionTest.fewSilentSourcesDoNotExcludeTheirReaders`.
