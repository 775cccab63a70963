# A trial made another job upload despite `checkpoint.target=peer`

Script: `recheck-142-query-fills-state-with-peer-checkpoints`. Found by a model that tested the trials of jobs without a jar. No release has the bug.

- **Symptom.** A plain query made a long job with `checkpoint.target=peer` fill a store of 128 MiB with checkpoints. Queries then could not write their results.
- **Cause.** A trial always protected the other jobs' segments on its worker with uploads, both accepted segments and batches that ended meanwhile.
- **Fix.** While that target applies, both go to one peer, and the trial starts once a serving peer holds them.
- **Test.** `CrashIsolationTest.aTrialCopiesToPeersForAJobWithThatTarget`, which also kills the trial's worker and expects no rollback.
- **Cost.** A second copy of the trial worker's nondeterministic segments on the workers' disks.
- **Follow-up.** With the default `checkpoint.target=auto`, a trial still uploaded stages that their own job would not have copied. It now uses a peer whenever the job permits peers. The test covers both targets.
- **Unchanged.** A copy that fails or finds no peer goes to the store. A worker that is reserved after a crash still uploads.
- **Not chosen.** Exempting such jobs from trials, like `checkpoint=never`: another job's crash would roll them back.
