# Writing long strings to Parquet

## Problem

On realistic clicks the writer took 52 of the job's 349 CPU s, two thirds of it in zstd. Late materialization made it the largest cost.
It also writes rows in input order, where visitor ids no longer cluster, so the output reached 110% of Spark's, which is the limit.
Time could therefore not be bought with size.

All figures are thread CPU time on an AMD EPYC VM at a load of 20 to 50. Variants ran in turn in one process. Times in different tables
differ by up to 35% for the same work, so compare within a table. Sizes are exact.

## Roofline

| Per row, with 273 bytes of strings | ns |
| --- | --- |
| One copy of the strings | 15 |
| Huffman coding alone of two hexadecimal ids | 70 |
| zstd's fast strategy on the URL, at the size that the limit allows | 550 |
| 130 bytes to the page cache, and `fsync` (0.39 s per GB) | 50 |
| Total, without the narrow columns | 685, or 17 CPU s for 26 million clicks |

The writer takes about 860 ns plus the write, or 1.3 times that. The URL's match search is most of both.

## Encoding and zstd parameters

libzstd alone, on pages of 1 MiB for URLs and 300 KiB for ids; best of 5 passes, in ns and bytes per value.
The lower half omits the encoded lengths, which take about 1.1 bytes for a URL and nothing for ids of one length.

| Page | Parameters | URL | UUID | 32 hexadecimal digits, 15% repeated |
| --- | --- | --- | --- | --- |
| `PLAIN` | Level 3, as Spark | 1,271, 78.4 | 353, 20.2 | 209, 16.4 |
| | Level 1, as before | 744, 90.7 | 145, 19.8 | 108, 16.1 |
| | Hash table of 2^15, step 2 | 740, 87.1 | | |
| | Hash table of 2^12, step 17 | | 60, 20.7 | 40, 18.1 |
| | No search | | 42, 21.3 | 27, 18.9 |
| `DELTA_LENGTH_BYTE_ARRAY` | Level 1 | 729, 86.6 | 58, 18.4 | 65, 15.0 |
| | Hash table of 2^15 | 784, 82.7 | | |
| | **Hash table of 2^15, step 2** | **730, 83.1** | | |
| | Hash table of 2^15, step 6 | 660, 87.3 | | |
| | Hash table of 2^16, step 4 | 767, 82.3 | | |
| | **Hash table of 2^12, step 16** | | **41, 18.4** | **35, 15.6** |
| | No search | | 37, 18.4 | 27, 16.0 |

- **The encoding** saves 5.4 bytes and 145 ns per row by itself. In `PLAIN`, each 4-byte length is either a match that costs time or four symbols that dilute the Huffman code.
- **The sparse search** saves another 47 ns for 0.7 bytes. A step is zstd's `targetLength`, which also turns off Huffman coding unless `literalCompressionMode` is set.
  zstd-jni has no setter for that, so `ZstdContext` calls its bundled library directly.
- **The larger table with step 2** saves 3.5 bytes at no cost in time. Step 4 left one variant at 110.3% of Spark's size.

Each chunk chooses its search from the last 128 KiB of its first page. Before, the whole page was compressed three times.

[The earlier decision](parquet-codec.md#second-pass-over-the-writer) kept `PLAIN` for Iceberg 1.10's vectorized reader. With `PLAIN` the table's best choices give
either 840 ns and 125.9 bytes, or 993 ns and 123.0 bytes, against 806 ns and 118.2 bytes, so we took the break. A table with nulls, empty strings,
nested strings and chunks of mixed encodings was read correctly by Spark 4.1 alone and with Iceberg 1.11 and 1.12, DuckDB, pyarrow, Polars and PyIceberg.
fastparquet refuses it. [`PLAIN` is the default again](portable-parquet-encodings.md).

## Result

The whole writer without the PUT, on views of 95% of the rows and files of 250,000 rows; median and range of 7 or 15 passes in ns per row:

| Data | Before | After | Bytes before | After |
| --- | --- | --- | --- | --- |
| Realistic clicks | 1,099 (1,060 to 1,416) | 857 (847 to 1,032) | 138.1 | 129.9 |
| With `BIGINT` ids | 1,014 (844 to 1,413) | 983 (767 to 1,226) | 115.1 | 109.6 |
| Simple clicks | 340 (202 to 392) | 325 (187 to 348) | 28.0 | 28.2 |
| TPC-H `l_comment` | 267 (164 to 584) | 189 (132 to 551) | 9.5 | 8.3 |
| TPC-H `o_comment` | 324 (246 to 526) | 246 (172 to 308) | 14.6 | 13.1 |

The first version copied every value to a buffer and then into the page, and took 886 ns. Now the input that fills a page is copied once, in runs of consecutive rows.

The job's last stage on 5.5 million rows, scan included, took 16.4, 15.4 and 16.4 CPU s with that first version against 18.1, 18.9 and 18.3, and wrote 131.1 bytes per row against 139.3.
On three other variants of 600,000 clicks, the verified output has 104%, 108% and (`BIGINT` ids) 108% of Spark's size.

## What did not pay

- **Our own zstd encoder in Java.** It looked for matches only after delimiters, with two tagged hash tables, and had its own Huffman and FSE coders. It probed 12 positions per URL
  instead of about 100, and we expected half of libzstd's time. It tied: 574 ns and 87.9 bytes against 597 and 88.3 for URLs, and 101 ns and 19.0 bytes against 102 and 19.6 for UUIDs.
  Its profile was flat, with 40% in entropy coding, and even 5 probes per URL took 79% of libzstd's time. The prototype was not kept.
- **A step equal to the value's length**, so that zstd's repeat offset would find each `PLAIN` length: 20.9 to 21.3 bytes per UUID, about the same as no search.
- **Direct I/O.** With `dd`, it took 0.23 CPU s per GB against 0.39, and more wall time. That is 0.5 s of the job, and not every file system allows it.
- **Ending a futile dictionary sooner.** Not built: we estimated 1% of the writer, and values that cycle would lose their dictionary.
