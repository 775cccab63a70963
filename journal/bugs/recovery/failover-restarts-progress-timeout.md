# Each new leader restarted the progress timeout

A known bug, which has no script. Found by a model that audited the guarantees.

**How it showed.** A job that could not progress never ended if failovers were more frequent than its timeout.

**Cause.** The time of the last progress was not in the log.

**Fix.** The leader logs a job's time without progress in steps, and the next one adds its own. The first version kept the inherited time until a task was accepted
or a table was published, which [failed jobs that advanced](stalls-add-up-across-failover.md). Rejected: logging a timestamp, with which a cluster that was down for an hour would fail all its jobs.

**Cost.** One record per 10 s for each stalled job. Each failover loses less than one step.

**Tests.** `JobRetentionTest.theProgressTimeoutCountsTheTermsOfAllLeaders`, `JobRetentionTest.anAcceptedTaskClearsTheStallOfEarlierTerms`.
