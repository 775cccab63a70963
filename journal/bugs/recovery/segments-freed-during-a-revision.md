# Segments are freed while a revision is planned

A tester ran `RevisionScheduleTest` with 20,000 schedules. Seeds 60009384 (`auto`) and 60009463 (`always`) violated invariant 8: the leader freed the only copy of a needed segment.
An oversized broadcast was sealed and checkpointed, so its input seemed dispensable. The revision then replaced the broadcast by a stage that reads the same input, which had to be recomputed. No row was wrong.

**Fix.** A job that awaits a revision keeps the segments and checkpoints of its unneeded stages, like a stopping job.

**Test.** `PendingRevisionTest`.
