# A small worker that joined late died of the jobs' plans

A lead of a model that read the design; no script.

- **Symptom.** 20 running jobs with a literal of 3 MB each ended a worker of 96 MiB that joined after their submit.
- **Cause.** Admission bounds the plans by the workers that are connected at that time.
- **Fix.** The leader measures each plan as admission does, and counts the plans that it has sent to each worker. A worker gets a job's batches, copies and prefetches only while they fit a quarter of its heap.
  Admission allows an eighth, so a worker that was connected never reaches that. A worker without room has no vote on the job's errors.
- **Cost.** The leader's thread measures a plan once more, at the submit and at a takeover. A job that fits no worker waits, and fails with `NO_PROGRESS`, whose message names the cause. No format change.
- **Test.** `ResourceLimitTest.givesALateWorkerOnlyThePlansThatFitItsHeap`; `aLateWorkerRunsInTurnThePlansThatDoNotFitTogether` shows that an ended job frees its room.
