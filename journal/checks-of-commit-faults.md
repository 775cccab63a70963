# Commit faults and progress in the checkers

Models that tested Lineal found losses behind four kinds of fault that neither the harness nor the simulator injected, and starving jobs that no invariant forbade.

## Decisions

- **Old seeds keep their schedules.** The harness has a second injector with its own random stream and option. The simulator's new scenarios start at seed 60,000,000.
- **The harness times its faults.** A commit takes a small part of a job, so the gateway holds the request, or the injector waits for a job's directory.
- **The simulator models the table.** Iceberg's code draws its own ids and times, so a seed would not replay. Its new removed protections show that the checks can fail, not that the table code is right.
- **Failed attempts.** Compaction never won against a stream of appends, so new jobs wait for it. A single bound for invariant 9 rejected three intended waits:
  the stealer's break-even rule, a reserved worker's running batches, and immediate batches that take no slot. Each now has its own term.

## Not covered

- A stale log repeats a commit of which compaction and expiry have left no trace, so no run combines the two.
- A coordinator on a copy of the state is not run beside the original's unfinished jobs. The manual forbids it, and cancelling them in the copy would clean their files.
- A queued duplicate of a batch that has started and hangs.
- A few schedules per 200,000 still break invariant 9 while a job is isolated: a reservation of the only worker holds up other jobs, or a job's wait for one counts as `NO_PROGRESS`.

## Narrowed tests

| Earlier test | Now |
| --- | --- |
| `RecoveryTest.checkpointsALongJobFromItsStart` required a scope at submit | The earlier form fails, because a stage is judged by its first batch. The restored test requires a 30 TB job to copy its first deterministic segment without any loss. `FirstJobTest.aLongJobCopiesItsRandomStageBeforeAnyLoss` covers the random stage |
| A replacement worker's last batch was duplicated after 250 ms | Not restored: the earlier form fails, because a worker's age no longer counts as slowness. `ofTwoBusyBatchesOnlyTheOneOnASlowProcessorIsDuplicated` requires the duplicate after 2 s of measured slowness, and forbids it for a healthy worker. No test has the 250 ms |
| `SmallHeapTest` required exit code 137 on an exhausted heap | `LauncherTest.doesNotReportAnExhaustedHeapAsCancellation`, with the same assertions and without user namespaces |
| The loss tests killed the first worker | They kill the oldest, with the same assertions. The harness and the simulator kill any worker, also a new one |
| `checkpointReadCount` excluded restores | The simulator counts `CHECKPOINT_READ` and `RESTORED_CHECKPOINT` itself, and `RandomScheduleTest` requires both |
