# A simulated job does not end after its faults (open)

Found by the simulator on the seeds 52,000,000 to 52,999,999. Ten fail with "The jobs did not end after faults stopped":
52095114, 52163367, 52192417, 52279247, 52454532, 52544751, 52819764, 52959605, 52979224 and 52993506.

Only the timeline of 52163367 was read. One worker repeats a batch that fails with `SEGMENT_UNAVAILABLE` every 4 s.
The cause is unknown, and no fix was tried. A suspect is [the rule that a lone worker is no quorum](bug-one-worker-is-a-quorum.md), which
also decides whether a damaged checkpoint is dropped.

Test: `RandomScheduleTest.jobEndsOnceItsFaultsHaveStopped`, an expected failure.
