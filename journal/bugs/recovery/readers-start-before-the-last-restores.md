# Readers start just before the last restores end, and flood the store

Found by a model that repeated the script of [an earlier bug](failover-reads-checkpoints-directly.md) on a loaded machine. One of six runs made 264 direct checkpoint reads, and completed no task for 14.7 s.

**Cause.** The limit of 256 direct reads applied to the restores that remained. A trace showed 20 restores, of which 6 were left after 0.8 s. With 40 slots that is within the limit, so 40 batches started, 0.4 s before the last restore ended.
Their 226 reads took the store 10 s. The readers of a silent holder were released in the same way, without any failover.

**Wrong guesses.** The traced leader had adopted no batch, and no reader ran during the wait for registrations. The rule is older than the scheduler changes that were suspected.

**Fix.** Readers that wait keep waiting until no restore is left, or for the reaction time plus the loss's longest finished restore (`AwaitedRestores`).

| The script, with two busy loops or other tests on its four cores | Direct reads | Requests | Seconds after the fault |
| --- | --- | --- | --- |
| Before, 2 runs | 226 and 235 | 722 and 769 | 27 and 28 |
| After, 8 runs | 0 | 38 to 62 | 13 to 25 |

Three runs without that load also made no direct read. One further run before the fix and one after it ended in the script's set-up error for a recomputed segment, with 154 and 0 reads.

The timed model prints the same slowdowns before and after for `losses 4` (100 and 400 workers) and for `preemption 0.3 8 3 checkpoint always`. In `calibration` (60 workers), the row with all faults went from 1.34 to 1.37, and no other changed.

**Cost.** If one of the last restores stalls, its readers start later by that bound. With more than 256 slots nothing changes, because one restore already exceeds the limit.
A loss that is within the limit from the start still causes up to 256 direct reads at once.

Tests in `StoreOutageTest`: `noReaderStartsBeforeTheLastTimelyRestore`, `noOwnerStartsABatchBeforeTheLastTimelyRestore` and `aSilentHolderStaysListedUntilTheLastTimelyRestore`. `readersStartWhileAFewLateRestoresRemain` checks the bound.
