# Running readers flood the store after a loss

Found by the timed model; no script.

- **Symptom.** With `checkpoint=always` on 40 workers, spread losses took 2,190 s instead of at most 1,800 s, and bursts caused 115,500 direct reads.
- **Cause.** Only batches that started after the lost worker's last message waited for the restores. One that was still fetching read each lost segment from the store.
- **Fix.** A batch that has handled no page restarts too. Spread losses take 1,746 s, and bursts cause 3,168 direct reads.
- **Cost.** Such a batch fetches its input again. Of the eight faulted cases of `preemption 1`, three became faster, four stayed, and bursts on slow disks went from 1.25 to 1.30. It was not timed on real processes.
- **Tests.** `ScaleTest.restoringCheckpointsSparesTheStoresRequestRate` and `readersWaitForRestoresInsteadOfReadingFromTheStore`.

## Attempts at the other slow recoveries

`FirstJobTest` requires both no rollback after a burst and a cost below 3%.

| Acceptance of a random batch on peers | Rollbacks in 200 seeds | Cost without faults, four seeds |
| --- | --- | --- |
| After the first of two copies (kept) | 1 | 3.0 to 3.2% |
| After the only copy | 8 | 2.7 to 4.0% |
| After both copies | 0 | 3.5 to 4.2% |

The last form is a likely fix for the rollback. It was only a prototype, without handling the loss of the first peer, and did not run under the fault schedules.
The duplicate of a replacement worker's last batch (`JobLifecycleTest`) was not attempted.
