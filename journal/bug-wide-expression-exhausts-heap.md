# A wide expression exhausted a worker's heap

Script: `stress-K4-unreserved-memory-kills-worker`; its third case is in [a user function exhausts the heap](bug-user-function-exhausts-heap.md). A documented limit, reproduced by a model that ran stress tests.

- **Symptom.** A CASE with 30,000 branches, or 10,000 sums, ended a worker of 512 MiB.
- **Cause.** Each expression node holds an array of a page's length, such as an expanded constant. None is large enough to be reserved.
- **Fix.** Above 1,024 nodes, projections and filters run in slices whose rows times nodes are bounded. Sizing slices by their allocations alone cannot work, because a reused array allocates nothing.
- **Cost.** Such expressions run on shorter pages. The 10,000 sums no longer end the worker within the script's 60 s, but had not finished by then.
- **Test.** `QueryLimitsTest.evaluatesAWideExpressionWithinTheHeap`.
- **Open.** Thousands of sums are very slow. With 6,000, the first stage had written 570 MB and not ended after 11 minutes, on a machine with a load of up to 100. Most stack samples were in the segment writer,
  and some in `AggregateTable.convertPage`, which is quadratic in the number of aggregates. The worker stays alive, and the job can be cancelled. Nothing was changed.
