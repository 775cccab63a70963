# A restored job succeeded with two attempts of a random stage

Scripts: `core-2-adopted-commit-mixes-draws-with-other-output`, `ops-1-restored-job-mixes-two-attempts`, `ops-6-restored-job-result-contradicts-its-table`. Found by models that tested the core and the operator's tools.

- **Symptom.** A job adopted one table, and computed an earlier table or its query from a new draw.
- **Cause.** Only a new commit after an adopted one was refused.
- **Fix.** Before it succeeds, a job compares the ancestors of its adopted outputs with those of the others, and fails with `CONSUMER_ALREADY_COMMITTED` if they share a nondeterministic stage. Its status lists all published tables.
- **Cost.** The earlier table is published before the job fails. The job also fails if the backup already held the stage's attempt, because a restored log repeats attempt ids, which therefore prove nothing.
- **Test.** `JobLifecycleTest.anAdoptedCommitSharesNoRandomStageWithAComputedOutput`.
