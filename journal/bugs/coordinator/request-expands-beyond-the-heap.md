# Small requests expanded beyond the coordinator's heap

- **Found by** a model tester (`operator-24`, `operator-31`, `connect-21`).
- **Symptom.** Each ended the leader with an `OutOfMemoryError`, and a client's retry ended the next: 20,000 uses of a parameter of 100 KB; `show(truncate=False)` of 2,000 rows of which one has 1 MB; 24 actions on local data of 8 MB.
- **Cause.** The limits counted what arrived, not what it became: copies of a parameter, padding, and boxed rows. Collected rows were counted in values, not bytes.
- **Fix.** Each expansion is measured before it is allocated (`TokenSource`, `TableRenderer`, `CollectedRows`). The planner no longer compiles a call whose literals have over 16 Mi characters, which 1,500 uses of a variable in `concat` showed to be the same bug; the limit on the plan then refuses it. Local data is converted one row at a time, by a bounded number of actions, and only its first row is decoded once its files exist.
- **Tests.** `SparkConnectTest.largeRequestsDoNotEndTheCoordinator`.

## A step that has ended a leader

An export or expiry that exhausts the heap was repeated by each leader in turn (`review-14`, `review-15`). Besides the fixes of those two, `HeapExhaustionGuard` keeps a marker in the store while such a step runs with less than a fifth of the usable heap free. A leader that finds it fails the job with `OUT_OF_MEMORY`.

| Option | Result |
| --- | --- |
| Write the marker on the `OutOfMemoryError` | The process is killed at once, and could not allocate anyway |
| Count the leaders that have started the step | Preemptions would fail a long export |
| Poll the heap every 20 ms | Chosen. It misses a single allocation of over a third of the heap, and blames the step if another request fills the heap meanwhile |

Commits had no guard at first, because a decided transaction must be finished. The next leader now revokes it, which stages nothing unless a table is already published. In that case it publishes the rest under a second guard, and a third leader ends the job with `OUTCOME_UNKNOWN`.
The next job on those tables then finishes the transaction, and can exhaust the heap again. `FailoverTest.nextLeaderDoesNotRepeatACommitThatEndedInAFullHeap` plants the markers.

Planning checks the heap itself, except while it lists files, and a client's resend then ended the next leader too. `PlanningGuard` leaves a marker by the request's digest, and the next leader refuses that request once. `explain` and the analysis of a DataFrame had no guard at first, and now use the same (`FailoverTest.nextLeaderRefusesOnceToExplainSuchAScript`).

The cost is one request to the store per export, expiry or inherited commit, one listing per term, and one thread per running step. `HeapExhaustionGuardTest` simulates the heap; no test exhausts a real one.
