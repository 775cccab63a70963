# A simulated job does not end after its faults

Found by the simulator on the seeds 52,000,000 to 52,999,999. Ten failed with "The jobs did not end after faults stopped":
52095114, 52163367, 52192417, 52279247, 52454532, 52544751, 52819764, 52959605, 52979224 and 52993506.

[The rule that a lone worker is no quorum](one-worker-is-a-quorum.md) caused it. Worker A failed a task with a brief `ACCESS_DENIED` while it was alone,
so the task was reserved for other workers. Worker B then found a damaged checkpoint, which only A could confirm. Each waited for the other.
Any lasting fault of B had the same effect.

The reservation now holds only while A is still a majority of the voters. All ten seeds pass.

Tests: `RandomScheduleTest.jobEndsOnceItsFaultsHaveStopped` and `FailureAgreementTest.theFirstWorkerRetriesOnceTheSecondHasFailedDifferently`.
