# Clustering rows for the compressor

## Problem

zstd's match search on URLs was the largest cost of the main job's last stage. [Its parameters](parquet-string-writer.md) were exhausted: each faster setting made the files larger, and they already had
104 to 108% of Spark's size, with a limit of 110%.

## Idea

A URL shares its host, path style and parameter names with earlier URLs of that host. In time order those are far away, so the search needs a hash table of 128 KiB. If they are adjacent, one of 32 KiB finds them,
and it fits the L1 cache. Rows that leave a row lookup have no order that a query can rely on.

libzstd alone, on pages of 3,900 URLs; best of 6 passes on a loaded machine, in ns and bytes per URL.

| Order of a page | Table of 2^15, step 2 | 2^13, step 2 | 2^13, step 4 | 2^12, step 4 |
| --- | --- | --- | --- | --- |
| Input | 745, 83.7 | 656, 91.3 | 608, 93.2 | 581, 97.5 |
| Grouped by 16 bytes | | | 548, 82.5 | 526, 84.0 |
| **Grouped by 24 bytes** | 693, 78.4 | 582, 80.7 | **540, 82.9** | 511, 84.4 |
| Grouped by 32 bytes | | | 564, 85.8 | 534, 88.1 |
| Sorted | | | 538, 81.4 | 491, 82.8 |
| Grouped by 24 bytes, pages of 7,800 | 646, 74.4 | 532, 76.6 | 504, 78.6 | 476, 80.1 |

Grouping by a hash of the prefix gives nearly all of a sort's gain, with one counting sort.

## Design

`PrefixClustering` groups each page between a row lookup and a file, by the widest string column if its values average 64 bytes. Groups keep the order of their first rows, so distinct or already
adjacent prefixes change nothing. The writer is not told. It takes the smaller table if that makes a sample at most 7% larger. The sample has 512 KiB: on 128 KiB, unclustered URLs seemed to grow by 6% where they grow by 11%.

## Result

**The first version gained nothing.** zstd fell from 4.9 to 3.9 CPU s on a quarter of the input, and the clustering and the writer's copies rose by as much. We had assumed that a page of URLs stays in the L2 cache,
but its own decompression evicts it. CPU s of a scan and write in simultaneous runs:

| Copy into the Parquet page | zstd | Copies | Clustering |
| --- | --- | --- | --- |
| Unclustered | 15.7 | 0.3 | |
| Row by row | 12.5 | 2.2 | 0.7 |
| After touching the next 64 rows | 12.8 | 2.1 | 0.7 |
| **After one sequential pass over the source** | 11.8 | 1.1 | 0.7 |
| In source order, scattering the rows | 11.7 | 1.0 | 0.7 |

In [the whole job](buffer-reuse.md#measurements) the last stage is 4% faster relative to the other stages in the same run, about 2 CPU s; the unscaled medians do not differ.
Files shrink by 0.5 to 0.9% on four variants, one with `BIGINT` identifiers: URLs and campaigns by 1.5 bytes per row, while timestamps and visitors grow by up to 0.9.
Larger pages would gain more in zstd, but miss the cache more, and were not tried in the job.

## Across pages

[A wider window](last-stage-limits.md#a-wider-window-without-another-copy) has since replaced this.

`PLAIN` strings took the output to 107% of Spark's. `PrefixBuckets` appends each page's rows to one of up to 32 buffers by the hash of their prefix, and clusters a buffer when it has 768 KiB of the wide column.
It follows the fingerprint, because a buffer spans the tasks of a batch. The buffers take at most an eighth of the operators' memory, and a refused reservation ends their use.

8 million realistic clicks (seed 4417) on 3 cores at a load of 50 to 85. CPU is the last stage's over that of the other stages in the same run, from one run each, so differences of 5% mean little. Sizes are exact.

| Buckets | Output bytes | Of Spark's | Relative CPU |
| --- | --- | --- | --- |
| None | 1,019.8 million | 108% | 0.92 |
| 8 | 927.9 million | 98% | 0.98 |
| **32** | **873.5 million** | **92%** | 1.00 |

In profiled runs zstd fell from 7.9 to 5.4 CPU s, of which about 1 s is the difference in load, and the buckets added about 2 s. We accept about 4% of the job's task CPU for 14% fewer bytes to upload, store and read.

- **Spending the slack on a faster search** (table of 2^12, step 8) made the files 4% larger, and saved no measurable time.
- **A sequential prefetch before the distribution** was part of that same run, and was removed.
- **Removing copies between the reader and the writer** was not built. Of the stage's 19.6 sampled CPU s, compression takes 4.8 and decompression about 4.7. The reader's copy of the strings takes 0.4 and the writer's 0.55, and only the first could go.
