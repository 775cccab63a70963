# A user function exhausted the heap, and its first batches killed every worker

Scripts: `stress-K4-unreserved-memory-kills-worker` (third case) and `stress-K5-fatal-job-kills-every-worker`. Documented limits, reproduced by a model that ran stress tests.

- **Symptom.** A function that allocated 1,000 MiB killed all three workers, 13 in all, and another job was rolled back.
- **Cause.** Nothing bounded user code, and any `OutOfMemoryError` of the JVM ends the process, because it can strike any thread. A stage was isolated only after a death.
- **Fix in the worker.** The class loader inserts `AllocationChecks` into users' classes. They throw on the function's own thread at 90% of the heap.
- **Fix in the scheduler,** for crashes of any kind. `UserCodeTrials` starts a stage of a job with jars on one worker, once the other jobs' nondeterministic output there is copied.
  A reserved worker also counted as ready before the tick that requests its copies; it now looks at the segments themselves.
- **Failed attempts.** The heap's usage alone missed arrays of 64 and 350 KiB: the ends of regions that they leave unusable do not count as used. `HeapSentinel` adds soft memory, whose clearing shows a full heap.
  The trial alone failed seed 20 of the simulator test, by the second cause above. Not tried: reserving the trial's worker, which would make every such stage wait for other jobs' batches.
- **Cost.** A thread-local counter per call or loop iteration that may allocate. A function has about 84% of the heap, and a growing container needs room for its next growth.
  Beside a nondeterministic job, each stage of a job with jars can be delayed by up to 5 s, because the scheduler does not know which stages call the jars.
- **Regressions.** See [heap checks changed user functions](heap-checks-changed-user-functions.md).
- **Follow-up.** `SizedCalls` lists the JDK's calls whose argument is the new array's length, such as `ByteBuffer.allocate`, `Arrays.copyOf` and `new ArrayList(int)`. They are checked like arrays.
- **Open.** Any other call into the JDK that allocates more than the free heap, such as `String.join`, still ends the process. Surviving that needs a JVM that exits on an `OutOfMemoryError` of some threads only.
  A task that crashes after its stage's trial can still kill several workers.
- **Tests.** `HeapExhaustionTest`, `CrashIsolationTest`, `FailureAgreementTest.aJobThatKillsWorkersCostsAnotherJobNoRollback`. That test's fatal job now has a jar, as in the script.
- **Jobs without a jar.** Giving every job's stages a trial passes `FailureAgreementTest.aJobWithoutAJarThatKillsWorkersCostsAnotherJobNoRollback`.
  Two concurrent main jobs then took 1.37, 1.04 and 1.25 times as long (three alternating runs on a machine whose load rose meanwhile; outputs not checked).
  A stage's first batches take half of its time, so the applied form gives a job without a jar batches of one task during the trial.
  A trial also leaves a worker that is suspected or has failed the task, which would otherwise cost 5 s per stage (`CrashIsolationTest.aTrialWithoutAJarHasSingleTasksAndLeavesAFaultyWorker`).
  Two concurrent main jobs on 20 warm workers took 6.6 to 8.9 s (median 7.3) with it, and 6.6 to 11.3 s (median 7.7) without: six runs each, on alternating clusters, all verified. The noise hides a cost below about a fifth.
  The first version visited every job for every stage at each event, and `FailoverTest` timed out with 1,000 jobs. The jobs that need protection are now found once per event.
