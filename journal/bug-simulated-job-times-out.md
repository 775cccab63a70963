# Six simulated schedules fail (open)

Found by the simulator on the seeds 63,000,000 to 63,999,999, at commit `0d4c1590`. Only the ends of their traces were read, and no fix was tried.

| Seeds | Symptom | Probable cause |
| --- | --- | --- |
| 63242003, 63318524, 63606017, 63814514, 63996095 | `NO_PROGRESS` after 30 s, although the job's batch advanced | The task repeats work that a lost execution had done, which does not count as progress. The checker may miss that repetition |
| 63644989 | Invariant 8: the only copy of a needed segment is freed | The job was already stopping with `CONSUMER_ALREADY_COMMITTED`, and searched for its commits |

Tests: `ScenarioTest.jobWhoseLongTaskIsRepeatedDoesNotTimeOut` and `stoppingJobKeepsItsNeededSegments`, expected failures.
