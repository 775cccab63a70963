# A batch whose duplicate hung too stalled its job

No script. Noted by models that ran stress tests and read the design. Both cases were reproduced on the scheduler alone, in `StalledTaskTest`.

| Symptom | Cause | Fix |
| --- | --- | --- |
| The job waited although slots were idle | A batch got no duplicate while two of its executions were on workers with heartbeats | It gets another on an idle slot once none has made a step for 10 s, then 40 s, and so on |
| A new leader that was paused for 5 s rolled back a random stage | Its wait for workers expired during the pause | A timer that fires late starts the wait once more |

**Cost.** A user function that blocks for the default 30 minutes can occupy up to four more slots per batch.
