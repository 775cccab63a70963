# The heap checks changed the results and speed of user functions

A model that checked the fixes for 0.3.0 found these regressions of [the heap checks](bug-user-function-exhausts-heap.md). None is in a release.

## `recheck-71-heap-refusal-leaves-partial-lookup-table`

- **Symptom.** A job succeeded with 1,330,000 of 3,000,000 names from a static map.
- **Cause.** A refusal interrupts user code anywhere, but failed only the current call. The retry used the partial map. A refusal on another thread was not seen at all.
- **Fix.** A refusal marks the class loaders on the stack before it is thrown. No function of a marked loader is called or returns a result, and `FunctionRegistry` loads the jars again for the next batch.
- **Cost.** One refusal fails all running batches of the job on that worker that still call a user function.
- **Open.** A function whose data nearly fills the heap is refused although it ran in `ac5a70b3`: with `-Xmx256m`, the script's map of 1,500,000 entries fails with `OUT_OF_MEMORY`, and one of 1,200,000 works. `HeapExhaustionTest.aFunctionWhoseLiveDataNearlyFillsTheHeapSucceeds` is an expected failure.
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

The case `presized_list` first used 100 MiB of a heap of 128 MiB. With the start-up cache that is inside the margin of the open bug above, so it failed; it now uses 80 MiB, and the case of 100 MiB is another expected failure.
