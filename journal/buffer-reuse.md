# Reusing the buffers of scans and writers

## Problem

In a profile of the main job on 26 million realistic clicks, the first touch of fresh memory took 5 to 33 CPU s, depending on the host. A page of 4,096 URLs
has 850 KB. G1 allocates such an array outside the young generation and frees it only at the next young collection, so a worker touched 3.3 GB for
0.6 GB of live data. The arrays of Parquet pages, read windows and output files added to that, because each batch allocated its own.

## Options

| Design | Outcome |
| --- | --- |
| Result columns below G1's humongous size | [Tried earlier](large-parquet-pages.md#what-did-not-pay); the job got slower |
| Reference counts on columns | Not built. Every operator would have to release its input, and one omission is a leak or a wrong row |
| Views into the decompressor's window, with the lengths as unused dictionary entries | Not built. It saves the copy that remains, about 1 CPU s by the profile, but the window grows to a whole page |
| **The plan determines which columns nothing retains, and their one copy goes to a reused array** | Chosen |

## Design

- **Transient columns.** `TransientColumns` follows each column from the stage's root down to its scan. A column is transient if it passes only filters, projections and row lookups,
  and ends in a digest or a file writer. Every other operator or function counts as retaining, so a new one is safe by default. The reader decodes such a string column into
  the same array each time, in one pass over a window of 32 KiB. A lookup passes its transient input columns on as views of its sort buffer.
- **`BufferPool`** recycles arrays of 512 KiB and more: page buffers, read windows, the writer's buffers, and the blocks of files and of the shuffle. It refers to them weakly, so it needs no budget,
  which was the reason against a pool before.
- **Poisoning.** With assertions enabled, a released or expired array is overwritten at once, and a second release fails. All tests run that way, also those that start processes.
- **The lookup** sorts dense row ids by counting, and gathers each output page once instead of twice.

## Measurements

16 cores of an otherwise idle VM, 4 workers, 26 million clicks, seed 105. Commit `e91da695` with a temporary switch per change; six rounds of all five variants. Cells are CPU s, median and range.
The host's speed drifted by 15%, so the last column scales each run's three stages to 14.3 s in three other stages (the join, the top 1 and the last aggregation).

| Variant | Scan and digest | Lookup of the keys | Lookup and write | The three, scaled | Whole job |
| --- | --- | --- | --- | --- | --- |
| All changes | 25.1 (23.5 to 32.5) | 12.7 (11.6 to 16.0) | 45.5 (41.1 to 52.8) | 82.8 (79.8 to 84.8) | 134 (122 to 161) |
| No transient columns | 27.8 (26.0 to 28.9) | 12.1 (11.9 to 12.9) | 45.5 (43.5 to 47.2) | 88.9 (86.0 to 91.3) | 135 (128 to 138) |
| No pool, except for the shuffle | 26.9 (23.8 to 28.4) | 13.5 (11.9 to 13.9) | 47.6 (42.4 to 49.7) | 83.7 (80.4 to 86.0) | 140 (125 to 147) |
| No [clustering](string-clustering.md) | 24.9 (23.1 to 28.6) | 12.3 (11.1 to 13.2) | 45.7 (42.0 to 48.2) | 86.0 (83.7 to 87.2) | 133 (121 to 142) |
| None of these, and no counting sort | 27.8 (25.5 to 30.1) | 14.2 (12.6 to 15.0) | 49.3 (44.2 to 56.0) | 92.8 (90.1 to 97.0) | 143 (127 to 155) |

Together they save 8 to 10 CPU s. Only the scaled figures separate the changes: 6 s for transient columns, and 1 to 3 s for clustering. The pool's own gain is within the noise. Garbage also slows
the reference stages, and this VM keeps its memory mapped, so first touches were cheap. All variants have the [new digest](keyed-digest.md).

On a quarter of the input, one worker's peak memory fell from 3.3 GB to 2.8 GB with transient columns and the reader's buffers, and to 2.0 GB with the other buffers and a narrower first shuffle.

A scan alone, on one thread of a loaded machine, as the median ratio to the old reader in alternating passes:

| Files | Retained columns | Transient columns |
| --- | --- | --- |
| 2 million clicks from pyarrow | 0.99 | 0.93 |
| The same from Spark | 0.96 | 0.95 |
| Simple clicks | 1.01 | |
| TPC-H `lineitem` | 1.00 (medians of 141 to 143 ns per row for both) | |

## What did not pay

- **Pages that two tasks decompress.** There are none at this size: each scan decompressed exactly 26.0 million values per column. Small inputs do divide large pages, which misled one benchmark by a factor of 3.
- **Streaming from 512 KiB** in place of 8 MiB, **read windows of 256 KiB** and **128 KiB of read-ahead**: 1.10, 1.05 and 1.01 times the scan's time.
- **A loop for strings of equal length,** whose next position does not wait for a load: no gain.
- **Snappy's copy** as `System.arraycopy` of 32 bytes took 1.3 times as long. Copies of 16 bytes, loads before stores, and an early load of the next tag were equal or up to 10% slower.
- **zstd's window is not the cost of decompression.** A URL took 228, 228 and 240 ns with windows of 2 MiB, 512 KiB and 128 KiB. Streaming adds 6%.

## What remains

Shares of one profile of a loaded worker before the writer's prefetch, applied to the 83 s of the three stages. The floor is an estimate for this plan with libzstd.

| Part | CPU s | Floor |
| --- | --- | --- |
| zstd decompression: URLs twice, identifiers three times | 21 | 20 |
| zstd compression | 14 | 13 |
| Snappy | 5 | 4 |
| Reading the files | 2 | 1 |
| The rest of the scans | 8 | 4 |
| Digest | 3 | 2 |
| Lookups and clustering | 3 | 2 |
| The rest of the writer | 9 | 4 |
| Page faults | 2 | 1 |
| Shuffles, fingerprints and the other operators of these stages | 16 | 8 |
| Total | 83 | 59 |

Half is the codecs, so a further large gain needs a plan that decompresses the URLs once. The scans and the writer take a quarter of the JIT compilers' time, and none of their methods takes more than 2%.
