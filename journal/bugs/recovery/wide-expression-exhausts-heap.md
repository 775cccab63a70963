# A wide expression exhausted a worker's heap

Script: `stress-K4-unreserved-memory-kills-worker`; its third case is in [a user function exhausts the heap](../user-functions/user-function-exhausts-heap.md). A documented limit, reproduced by a model that ran stress tests.

- **Symptom.** A CASE with 30,000 branches, or 10,000 sums, ended a worker of 512 MiB.
- **Cause.** Each expression node holds an array of a page's length, such as an expanded constant. None is large enough to be reserved.
- **Fix.** Above 1,024 nodes, projections and filters run in slices whose rows times nodes are bounded. Sizing slices by their allocations alone cannot work, because a reused array allocates nothing.
- **Cost.** Such expressions run on shorter pages.
- **Test.** `QueryLimitsTest.evaluatesAWideExpressionWithinTheHeap`.
- **Thousands of sums** had [further causes](wide-rows-exhaust-heap.md).
