# A queued reader starves the repair of its input

Found by the simulator, on seed 100027619; no script.

- **Symptom.** Invariant 9: a job had no slot for 31 s, while other jobs started 52 batches.
- **Cause.** Its batch was queued behind another job's long batch when a part of its input was lost. Queued batches were taken back only from runnable stages.
  This one counted toward the job's share, so jobs without a batch always preceded the repair.
- **Fix.** `SlotWaits` also takes back the queued batches of blocked stages.
- **Cost.** Such a batch fetches its input again.
- **Test.** `ScenarioTest.aQueuedReaderDoesNotStarveTheRepairOfItsInput`.
