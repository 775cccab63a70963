# The limits of the last stage

## Problem

After [the first pass](last-stage.md), the stage that reads the clicks again and writes the table still took half of the main job's CPU time. Twice Polars' speed needed a fifth less for the whole job.
On 400 workers the limit was different: the stores were saturated for 13 of the stage's 21 s, so there the output's bytes count.

## Method

An Intel Xeon VM (Ice Lake, 1.25 MiB of L2) at a load of 30 to 55 on 32 threads. Builds ran **at the same time** on the same four cores, one warm worker each, with 6 million clicks unless stated.
Two processes still differ by up to 6%, so small effects are profile shares relative to libzstd's decompression, which no change touched. Sizes are exact.
async-profiler needs `cstack=vm` and `-DZstdNativePath` to attribute libzstd's time.

## The encoder was tested first

Only its author had tested `FixedWidthCompressor`. 40,000 seeded pages at the format's limits (block boundaries, 1 KiB to 8 MiB, constant, incompressible, codes deeper than 11 bits, symbols that a sample lacks)
gave equal bytes in libzstd's two decoders and aircompressor's. Tables of 24 such columns were equal in pyarrow, DuckDB and Spark 3.5, with and without Iceberg 1.10. No bug was found.

## Roofline

26 million clicks before this work: 61 sampled CPU s on the loaded machine, or 2,490 ns per row. The last column is the same work alone, on this machine.

| Part | ns per row | Alone |
| --- | --- | --- |
| libzstd compression of URLs: 56% search, 44% entropy coding | 670 | 370 to 570 |
| libzstd and Snappy decompression | 770 | 520 to 570 |
| Compression of identifiers and numbers without a search | 140 | 110 |
| Four passes over the strings: copy, prefix hashes, reordering, bounds | 340 | 190 for the first and third |
| File reads, page copies, two checksums | 170 | |
| Levels, dictionaries, selections, sort of exceptions, check of duplicates | 400 | |

**The codecs are 63% of the stage, and nothing below shortened libzstd's part by more than a tenth.** The rest has no item above 6%, and its largest are bound by memory.
With this input and output format, we found no way from 50 to the 30 CPU s that the target implies.

## Changes

| Change | Its own gain |
| --- | --- |
| Clustering within 32,000 rows in place of 8,192 | 6.3% fewer bytes (127.9 to 119.9 per row) at equal CPU time |
| Within 64,000 rows, if the input is in an object store | 11.5% fewer bytes (113.2) for about 3% more CPU time of the stage |
| Huffman coding by pairs of symbols, with one code per frame | 44 to 32 ns per identifier; 1.3% of the stage |
| Snappy copies 32 bytes with one masked vector instruction | 1.40 to 1.09 ns per byte alone. In the job about 10% of Snappy, which is 17% of the stage on Spark's files |
| A dictionary of numbers that saved under 10% is omitted from the next chunks | `BIGINT` visitors took 7.99 bytes with it and 8 without; its lookups were 2.5% of that stage |
| One array for the selections of all columns | 1.5% of the stage |
| A shorter loop for string bounds | 0.7% of the stage |

### A wider window without another copy

[Buckets](string-clustering.md#across-pages) copied every column once more. Now the scan itself returns a large page, also across Spark's 1 MB data pages, and the writer divides it column by column.
Clustered rows have their repetitions nearby, so a data page of 256 KiB is only 0.3% larger than one of 1 MiB, and stays in L2 for the bounds and the compressor. libzstd alone:

| Rows in the window | 7,750 | 15,500 | 31,000 | 52,000 | 155,000 |
| --- | --- | --- | --- | --- | --- |
| Best ns per URL | 370 | 358 | 344 | 330 | 311 |
| Bytes per URL | 80.7 | 76.3 | 72.0 | 69.0 | 63.1 |

The reordering's cache misses use up the time that libzstd saves: it takes 0.22, 0.35 and 0.48 of the decompression's time at 8,192, 32,768 and 64,000 rows.

### One window in place of the buckets

The buckets ran only after a stage had waited for its uploads. On 400 workers a slot runs about three batches, and that output had 121 bytes per row, so they can hardly have run. They are deleted (last in `78cbfb11`).
`ClusteringWindow` collects small pages, such as a shuffle's, up to 32,000 rows. For the main job partitioned by `days(click_ts), bucket(16, visitor_id)`, with about 11,000 rows per file:

| | Write stage, CPU s | libzstd, sampled s in both jobs | Bytes per row | Job, CPU s |
| --- | --- | --- | --- | --- |
| Each page alone | 15.3, 14.3 | 12.9 | 132.1 | 51.2, 46.5 |
| Window | 13.4, 13.1 | 7.9 | 126.9 | 49.7, 45.3 |

The copy and the growth of its arrays take back half of libzstd's gain. Before the window, simultaneous runs gave 1.42 and 1.58 times the unpartitioned job's CPU time and 1.31 and 1.38 times its wall time; the rest is the shuffle of wide rows.
A row lookup's pages of 8,192 rows pass unchanged (127.6 bytes per row against 127.7), so such a stage has lost the buckets' smaller files where the store limits it.

## Result

26 million clicks on a local disk, one warm worker of 4 cores, three alternating rounds; the last outputs were verified. The last stage took 34.1, 38.3 and 43.6 CPU s against 38.7, 37.3 and 42.9 before,
so **the gain in CPU time is within the noise**; the profile shares above add up to about 4%. The output fell from 3.07 to 2.87 GB.
With the wider window and the pair coder alone, 6 million clicks took 100.7 bytes per row against 108.6 with `BIGINT` identifiers, and 120.6 against 129.2 from Spark's files, at equal CPU time.

## What did not pay

- **Our own match finder, a second time.** It probed only at delimiters, 11 to 14 times per URL, with tagged slots, and had its own FSE and Huffman coders. Its frames were smaller (76.5 bytes against 80.7),
  but it took 1.2 to 2 times libzstd's time in about 20 variants. We had counted instructions; the cost is a chain of dependent loads that ends in a mispredicted branch, at every probe.
- **Our Huffman coder for libzstd's literals** was not built: from the prototype's profile it would save 1.2% of the stage, for 250 more lines of the format.
- **Prefetching the rows of a gather**, in three forms. The loads took as long as the misses that they replaced, and the stage got up to 7% slower. A sequential pass over a small source stays.
- **A separate loop that touches each prefix before it is hashed:** slower.
- **Spending the smaller size on a faster search.** Steps of 8 and 16 save 6 and 12% of libzstd's time for 4.6 and 10.4 bytes. Without entropy coding of literals it saves 21% for 18 bytes.
- **Spending CPU time on size.** The large table saves 4.6 bytes for 40% more of libzstd's time, and level 3 saves 7.5 for twice the time.
- **A larger window for the streaming decompressor.** Streaming takes 20% longer than one call, with or without it. One call needs the whole page of up to 100 MB in memory.
- **`System.arraycopy` for Snappy on every processor.** With AVX2 it is a call, and the decoder takes 1.7 times as long. So the JIT compiler's own option selects it.
- **Range checks.** A test of the table's length before the Huffman loop did not remove them, and their spilled state hid the whole gain. An index masked with `length - 1` does.
