# Workers joined another release, and ignored a restored log

Found by a model that tested the operator's tools.

| Script | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| `operator-11-mixed-releases-are-not-refused` | Jobs hung or failed with a `NullPointerException` | Messages had changed, but not the protocol's version | Version 3. The handshake also compares the release, so a forgotten version cannot recur |
| `operator-12-workers-ignore-a-restored-coordinator` | No worker registered, and no log said why | A worker rejected an epoch below the highest that it had seen | A worker without a job that has had no leader for 10 s equals a new process, and follows any epoch. Until then it logs the reason |

Rejected: a leader that raises its epoch to the workers'. It would adopt segments from a history that its log does not have.

**Cost.** A protocol change, and half a round trip per connection. After a restore, a worker that holds a job waits for its isolation timeout of 5 minutes.

**Tests.** `RefusalTest.peerOfAnotherReleaseIsRefused`, `LeaderLinkTest.followsALowerEpochOnlyWithoutALeaderAndWithoutJobs`.
