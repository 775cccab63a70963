# A copied state directory waited for a coordinator that had exited

Script: `recheck-166-copied-state-waits-for-stopped-coordinator`, found by a model that checked fixes. Release `ac5a70b3` resumes the job at once.

- **Symptom.** After SIGTERM and a copy of `--state`, a pending job took 117 s instead of 4 s, or failed with `NO_PROGRESS`.
- **Cause.** `OriginalState` counted the original's last heartbeat for 2 minutes, and the signal leaves that object.
- **Fix.** The copy watches the heartbeats, and continues once they have been unchanged for 5 s, after which a leader without store contact steps aside. An idle leader writes them only every 8 s and says so in them, and then the wait is 13 s.
- **Rejected.** Deleting the heartbeat on SIGTERM does not cover a kill, and makes the exit depend on the store. Without `NO_PROGRESS`, a copy beside a live original would wait for ever.
- **Cost.** Such a job still waits 5 s, which count toward its progress timeout. An original that is paused for 5 s now counts as stopped, so a cancellation in the copy can fail its job; no committed file is lost.
- **Test.** `JobLogTest.copyOfTheStateResumesAJobOfAnExitedCoordinator`.
