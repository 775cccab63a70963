# Thousands of aggregates or window functions exhausted a worker's heap

Script: `stress-K4-unreserved-memory-kills-worker`, second case. Found by a model that ran stress tests; the window case by the model that fixed it.

- **Symptom.** 2,000 sums ended a worker of 192 MiB in the final aggregation, and 2,500 sliding window functions one of 256 MiB.
- **Cause.** Objects per column, each too small to be reserved. The writer's buffers for 6,001 columns in 16 buckets alone exceeded its budget, so every page became a run.
  A histogram just before the death showed the readers' state for 88 runs (1,056,456 `ByteRange` and 528,264 `PackedLongReader`, 76 MB with their arrays)
  and 192,033 column builders of the 32 spill partitions. A window had 32 KiB of buffers per call, and a page of 4,096 results per call.
- **Fix.** Wide rows use fewer buckets and larger shuffle pages, and bypass the spill buffers. Empty header chunks are one object. A window's calls share their buffers,
  and its pages have at most 8 MiB of fixed-width results. For the rest, loops over 256 or more columns or calls use `Heap.checkColumn`, which has the limit of user functions.
- **Not chosen.** A check at every page of every query: it could fail ordinary queries, and one page of 2,000 columns is larger than the margin.
- **Result.** With 192 MiB, the 2,000 sums succeed, and as many `approx_count_distinct` or `percentile_approx` fail with `OUT_OF_MEMORY`. So do 6,000 sums on 512 MiB and two cores.
  2,000 sort keys or grouping keys did not end the worker before; 2,000 join columns succeed. Each of these runs took under 90 s on a loaded machine.
- **Cost.** One comparison per column and page below 256 columns. No format change.
- **Remaining.** Thousands of running sums over spilled rows were [fixed later](../memory/wide-window-rereads-spilled-rows.md).
- **Test.** `HeapExhaustionTest.thousandsOf*`.

## Planning time

Planning the 10,000 sums of `stress-K4-unreserved-memory-kills-worker` took close to the limit of 15 s of CPU time, also in `ac5a70b3`, so a loaded machine refused them.
Two lookups in the analyzer were quadratic in the number of aggregates, and now use a hash table.
