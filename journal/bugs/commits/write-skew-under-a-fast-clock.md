# A leader with a fast clock committed write skew

**Found by** a model tester.

**How it showed.** Two overlapping jobs each added a key if the other's table lacked it, and both succeeded. One ran on a leader whose clock was 60 s ahead. The other was a standalone run that published by `fast_forward`.

**Cause.** For a drop, a procedure or an expired snapshot, `WriterGraph` compared the time in the reader's job id with the modification time of the writer's outcome. The reader seemed to start after the writer's end.

**Fix.** `JobTimes` has both times by the store's clock. A commit reads the time of the announcement that it has just written. If that shows a fast clock, the transaction gets `clock.json` with an upper bound of the lead, which every check subtracts from that job's submit time. A slow clock is not corrected, because it only adds overlap.

| Option | Rejected, by reasoning only |
| --- | --- |
| Always subtract the upper bound | With equal clocks on S3, jobs that follow each other within 2 s would overlap |
| The record's modification time minus its start time | It errs towards no overlap, by the length of any outage before the write |
| Job ids from the store's clock | It needs a probe at each submit, and the state can be in another store than the tables |
| Use no time | [Tried earlier](write-skew-in-longer-cycles.md): the drop of an earlier table refused a job |

**Cost,** counted from the code. One look-up for each commit that has read another table, and one read for each job whose time is compared. The deletion of an aborted transaction makes one more request.

**Remains,** as known issues in `OverlappingJobsTest`. The lead is that of the committing leader over one store, so a failover or a second store can hide it. A cycle through two successive jobs commits; following those would keep a long job from ever committing beside a pipeline with feedback.
A lead below one request and 0.1 s, or 1 s on S3, is not detected, and has no test.

**Test.** `OverlappingJobsTest`.
