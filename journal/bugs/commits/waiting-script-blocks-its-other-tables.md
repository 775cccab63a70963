# A waiting script blocked its healthy tables

Row R37, a known issue. While a script waited for the lock of an unavailable table, no job could commit to its other tables.

**Cause.** `CommitQueue` took locks in order, and kept them during the wait.

**Fix.** A script that must wait releases its locks. Taking all or none would let jobs with one table starve it, so each further wait keeps them longer: for 1 s, then 2 s, and so on. It therefore gets its turn once that time exceeds a commit's.

**Cost.** A script beside busy tables can be overtaken a few times. Its own attempts still hold all its tables.

**Tests.** `CommitGroupTest.waitingJobDoesNotBlockItsOtherTables` and `jobsWithOneTableDoNotStarveAScript`. In one row of `waiterTimesOutOnlyIfItNeedsTheStalledTable` the job no longer waits, so the test now completes its commit.
