# The heap checks changed the results and speed of user functions

A model that checked the fixes for 0.3.0 found these regressions of [the heap checks](user-function-exhausts-heap.md). None is in a release.

## `recheck-71-heap-refusal-leaves-partial-lookup-table`

- **Symptom.** A job succeeded with 1,330,000 of 3,000,000 names from a static map.
- **Cause.** A refusal interrupts user code anywhere, but failed only the current call. The retry used the partial map. A refusal on another thread was not seen at all.
- **Fix.** A refusal marks the class loaders on the stack before it is thrown. No function of a marked loader is called or returns a result, and `FunctionRegistry` loads the jars again for the next batch.
- **Cost.** One refusal fails all running batches of the job on that worker that still call a user function.
- **Another regression.** With `-Xmx256m`, the script's map of 1,500,000 entries was refused, although it ran in `ac5a70b3`. See the last section.
- **Tests.** `UserFunctionTest.discardsTheStaticStateOfAFunctionWhoseAllocationWasRefused` and `failsAFunctionThatCatchesARefusalOnAnotherThread`.

## `recheck-73-other-job-clears-reachable-soft-references`

- **Symptom.** A function lost half of its names when another job needed much memory.
- **Cause.** `Heap` cleared users' soft references itself, including those to strongly reachable values.
- **Fix.** Only the collector clears them. Before a refusal, `SoftReferences.forceCollection` fills the heap with soft blocks until it does. A weak reference cannot test reachability instead, because the soft one keeps it set.
- **Cost.** More full collections before a refusal, while user code holds soft references.
- **Test.** `HeapExhaustionTest`, case `pinned_soft_cache`.

## `recheck-74-presized-buffer-is-refused`

- **Symptom.** Writes to a presized stream of a third of the heap failed with `OUT_OF_MEMORY`.
- **Cause.** Each addition required room for a growth, because the capacity is private.
- **Fix.** `ContainerGrowth` reads the capacity, for which `bin/lineal` opens `java.io` and `java.util`, and requires room only if the addition exceeds it.
- **Cost.** Where the added length is unknown, as for `append(Object)`, a growth can be missed, and ends the worker as in the release if it does not fit.
- **Test.** `HeapExhaustionTest`, cases `presized_output_stream` and `presized_list`.

## `recheck-72-signed-jar-is-verified-for-each-class`

- **Symptom.** Loading 1,000 classes of a signed jar took 53 s.
- **Cause.** Each class opened a new `JarFile`, which verified the signature again.
- **Fix.** The loader keeps one per jar. The script now measures 0.7 s.
- **Test.** `UserFunctionTest.verifiesTheSignatureOfAJarOnce`.

## Open: data that nearly fills the heap

- **Cause.** The limit is 90%, of which `HeapSentinel` takes up to a sixteenth of the heap.
- **Reverted attempt** (commit `f97837b5`). Above that limit, a worker's only job could allocate whenever the sentinel could hold the new array plus a small margin.
  Measured once each, with arrays of 64 KiB: a heap of 768 MiB held 680 MiB, which it otherwise refuses, and a worker's heap of 128 MiB held 96 MiB instead of 92, against 104 in `ac5a70b3`.
- **Why.** A model that tested it found `recheck-244-user-function-fails-later-plain-job`: a job without user code that started later failed with `OUT_OF_MEMORY`, because nothing can reclaim a function's live data.
  That is worse than refusing the function. The release's exact maximum would also need a margin of zero, with which an unbounded function kills the worker.
- **Not tried.** Keeping other jobs' batches off a worker while its user code exceeds the limit, which needs a report to the scheduler.
- **Expected failures.** `HeapExhaustionTest.aFunctionWhoseLiveDataNearlyFillsTheHeapSucceeds` and `aPresizedListThatNearlyFillsTheHeapSucceeds`.
