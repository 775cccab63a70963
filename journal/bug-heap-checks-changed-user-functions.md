# The heap checks changed the results and speed of user functions

A model that checked the fixes for 0.3.0 found these regressions of [the heap checks](bug-user-function-exhausts-heap.md). None is in a release.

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

## Data that nearly fills the heap

- **Cause.** The limit of 90%, of which `HeapSentinel` took up to a sixteenth of the heap, also applied where no other job needed protection.
- **Partial fix.** Above that limit, a worker's only job may allocate whenever the sentinel can hold the new array plus a margin for the slots' unchecked allocations. The sentinel has one soft reference per block, so that this probe cannot exhaust the heap.
- **Measured,** once each, with arrays of 64 KiB. A heap of 768 MiB now holds 680 MiB, which it refused. A worker's heap of 128 MiB holds 96 MiB instead of 92, against 104 in `ac5a70b3`.
  Four functions that allocate without bound on three slots still end with `OUT_OF_MEMORY`.
- **Cost.** Those took 12 to 16 s instead of 5 to 10 s. A job that starts beside such a function's data finds less free heap, as in the release.
- **Test.** `HeapExhaustionTest.aPresizedListThatNearlyFillsTheHeapSucceeds`.
- **Open.** The release's exact maximum needs a margin of zero, with which an unbounded function kills the worker. `aFunctionWhoseLiveDataNearlyFillsTheHeapSucceeds` remains an expected failure.
