# A task was blamed for workers that had died before they got it

Found by the simulator: seed 4100080395, the only failure among 1,000,000 schedules.

- **Symptom.** A job without a crashing task failed with `TASK_RETRY_LIMIT_EXCEEDED`, after most of its eight workers were killed four times in 8 s.
- **Cause.** The connections of workers that die together close over about 10 ms. Each time, the leader sent the interrupted task to the next worker with a free slot, which was dead too. One mass loss counted as four crashes of that task, of the ten that fail a job.
- **Fix.** A task that has been interrupted twice waits 0.1 s after each interruption in its stage. The count and its limit are unchanged.
- **Rejected.** Not counting a crash within milliseconds of the dispatch: a function that halts a warm worker is as fast, and could then kill a whole cluster. Counting only if no idle worker has died too: a busy cluster has none.
- **Cost.** Up to 0.1 s and one tick for the dispatch of that stage, only after a task's second interruption. Not timed.
- **Test.** `RandomScheduleTest.aTaskThatMovesAmongDeadWorkersIsNotBlamedForThem`. That job now ends with `ROLLBACK_LIMIT_EXCEEDED`, which its four losses of a random stage explain.
