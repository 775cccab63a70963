# A union of many shuffles ended the workers

- **Found by** a model tester.
- **Symptom.** A `UNION ALL` of 365 aggregations ended workers with 4 cores and 768 MiB, after over 1,000 `WORKER_SLOW` events and 404 recomputations.
- **Cause.** A `FetchBuffer` was charged for its pages, but took a block of 1 MiB beyond 16 KiB. Each running and queued batch also fetched all inputs at once, over 1,494 connections.
- **Fix.** A buffer is charged for its blocks. Once half of the budget is reserved, an input that is smaller than a block gets arrays of its pages' sizes. A batch fetches 8 inputs at a time. The tester's job now succeeds without a slow worker or a recomputation.
- **Test.** `LargeInputHeapTest.readsAUnionOfManyShuffles`. `PartitionPrefetchTest.adjacentPagesShareOneExtent` now subtracts the blocks instead of the pages, and allows the same 2% for extents.

| Option | Result |
| --- | --- |
| Blocks that double from 16 KiB | Not built. Every input of the main job would allocate 1 MiB outside the pool |
| A limit on a worker's requests per peer | Not built. A relay's request waits for other requests, and a queued one would look like a stalled peer |

The cost is up to 1 MiB more of the fetch budget per input. A stage with at most 8 shuffle inputs, like each of the main job, fetches as before.
