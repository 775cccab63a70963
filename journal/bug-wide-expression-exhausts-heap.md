# A wide expression exhausted a worker's heap

Script: `stress-K4-unreserved-memory-kills-worker`; its third case is in [a user function exhausts the heap](bug-user-function-exhausts-heap.md). A documented limit, reproduced by a model that ran stress tests.

- **Symptom.** A CASE with 30,000 branches, or 10,000 sums, ended a worker of 512 MiB.
- **Cause.** Each expression node holds an array of a page's length, such as an expanded constant. None is large enough to be reserved.
- **Fix.** Above 1,024 nodes, projections and filters run in slices whose rows times nodes are bounded. Sizing slices by their allocations alone cannot work, because a reused array allocates nothing.
- **Cost.** Such expressions run on shorter pages. The 10,000 sums no longer end the worker within the script's 60 s, but had not finished by then.
- **Test.** `QueryLimitsTest.evaluatesAWideExpressionWithinTheHeap`.
- **Open.** Thousands of sums still end the worker; the script passes only because it stops waiting after 60 s. With 6,000 sums on a heap of 512 MiB, the first stage took about 4 minutes
  on a loaded machine, and then the worker died, three times in a row. With 2,000 sums on 192 MiB, the final aggregation met an `OutOfMemoryError` after 30 s.
  A heap dump had only 57 MiB of arrays, 24 of them in `ExactSumAccumulator`, so the cause is not established. Suspects: the shuffle reader's state per run and column, and the accumulators' initial size.
  No fix was tried. `HeapExhaustionTest.thousandsOfAggregatesFailOnlyTheirJob` is expected to fail.
