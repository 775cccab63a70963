# A restored job of an earlier release committed twice

Script: `tools-1-restored-job-of-previous-release-commits-twice`, found by a model that tested the operator's tools.

- **Symptom.** A log with a pending job of commit ac5a70b3 was restored after that job's snapshot had been overwritten and expired. The job undid the overwrite, or appended again.
- **Cause.** Such a plan has no sequence number, so the table's earlier metadata files were not read, and the empty result counted as proof. A commit that such a release had logged had the same gap.
- **Fix.** Every resumed job reads the history back to its base snapshot or its last logged commit, which all releases identify by id.
- **Cost.** Such a job ends with `OUTCOME_UNKNOWN` if that history is lost, like a job of this release.
- **Tests.** `RestoredStateContract.resumedJobOfAnEarlierRelease*`.
