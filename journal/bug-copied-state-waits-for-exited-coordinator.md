# A copied state directory waits for a coordinator that has exited

Script: `recheck-166-copied-state-waits-for-stopped-coordinator`, found by a model that checked fixes. Release `ac5a70b3` resumes the job at once.

- **Symptom.** After SIGTERM and a copy of `--state`, a pending job took 117 s instead of 4 s.
- **Cause.** `OriginalState` counts the original's last heartbeat for 2 minutes, and the signal leaves that object.
- **Open.** Only the message was corrected. Not tried: deleting the heartbeat on SIGTERM, or watching whether its sequence advances.
- **Test.** `JobLogTest.copyOfTheStateResumesAJobOfAnExitedCoordinator` is an expected failure.
