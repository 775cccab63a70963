# 2,000 running sums over spilled rows did not finish

A model found it while it fixed [wide rows](../recovery/wide-rows-exhaust-heap.md).

- **Symptom.** 2,000 running sums of different arguments over 20,000 rows had not finished after 200 s on a heap of 192 MiB.
- **Cause.** Each call decoded whole spilled pages to read one column. Three more causes then failed the batch with `OUT_OF_MEMORY`.
- **Test.** `WindowTest.eachCallReadsOnlyItsOwnSpilledColumns`, in which allocation fell from 39,008 to 448 MiB. The other three steps have no test of their own.

| Step | Result on a loaded machine |
| --- | --- |
| Spill rows of over 32 columns in groups of 4 | `OUT_OF_MEMORY` after 1,248 calls |
| With over 32 calls, release the caches of a segment tree after each page | `OUT_OF_MEMORY` with about 100 MiB of live data, and once on 384 MiB |
| Confirm a cleared heap sentinel by allocating three times its size, softly referenced | `OUT_OF_MEMORY` after 1,856 calls |
| Keep no accumulator for tree nodes between levels | Succeeds in 129 s, without a retry |

The sentinel was cleared by a full collection from 191 to 101 MiB, which the check took for a heap that is full at 101 MiB. The likely reason is that the collector keeps
a soft reference for one second per MiB that its previous collection left free.

**Cost.** Such rows need one read for every 4 columns. The query is still slow, because its pages have about 64 rows.

## Related leads

| Lead | Finding |
| --- | --- |
| A window over 500 columns on 128 MiB succeeds only on a retry | Not reproduced by three queries with 16 partitions. The sentinel may have caused it |
| A window over 1 GB of large values spills 8 GB | On 512 MiB, values of 3 MB spill 3.8 to 4.1 GiB and values of 10 MB 5.4 GiB, in 22 to 39 s. The fetched input, the runs, the merge passes and the sorted rows are each written. Not changed |
| `EXCEPT ALL` over 2^31 equal rows | Open, and not attempted beyond a design: count the rows and repeat each group. Grouping loses the sign of zero, which the manual promises to keep, and no operator repeats a row 2^31 times. The message now names the operator |
