# The main job's last stage

## Problem

The stage that reads the clicks again, merges the exceptions and writes the table took 68 of the job's 133 CPU s, against about 52 in 0.3.0.

## Method

One warm worker of 4 cores on an Intel Xeon VM that other work loaded with 20 to 250 runnable threads. Equal runs differ by up to 40%, so builds alternate, and small effects are
profile shares relative to libzstd's decompression, which no change touched. The input has 6.5 million realistic clicks unless stated. Sizes are exact.

## The loss against 0.3.0

Each line undoes one more change. Three alternating rounds, on workers of 2,800 MiB, which allows fewer than 32 buckets.

| Build | Last stage, CPU s | Output MB |
| --- | --- | --- |
| Before this work | 21.1, 22.8, 20.8 | 728 |
| Without the buckets | 20.1, 19.7, 16.7 | 801 |
| And with delta encodings | 17.0, 18.6, 15.5 | 774 |
| And with a row lookup in place of the exception merge | 17.5, 19.4, 15.7 | 773 |
| 0.3.0 | 17.9, 17.8, 18.1 | 773 |
| **Now** | 16.0, 15.6, 15.4 | 772 |

The buckets and `PLAIN` cost about half of the loss each. The merge costs nothing.

## Changes

| Change | Its own gain, of about 22 CPU s |
| --- | --- |
| No buckets, until a stage has spent a tenth of its slot time waiting for uploads. Dictionary ids then also survive from the reader to the writer | 3.0 in copies, less 1.6 in zstd. Even 2 or 4 buckets added 12 to 17% to the stage |
| `FixedWidthCompressor` for identifiers, timestamps and amounts | About 1, from the table below |
| A stage's batches share their samples, rejected dictionaries are retried less often, and numbers with few varying bytes get none | About 1.5 |
| The filter, the merge and the clustering compose their selections, and the writer gathers once | About 0.4 |
| Scans of transient strings return 8,192 rows, and continue across one data page | None: it costs about 0.5, and saves 4 bytes per row |

### Compression without a search

`PLAIN` puts a length before each identifier, and libzstd searches and counts every byte to find it. In ns and bytes per value, best of 12 passes:

| Values | libzstd level 1 | A match per value, with FSE tables | **Equal sequences** |
| --- | --- | --- | --- |
| A prefix and 32 hexadecimal digits | 127, 16.7 | 85, 16.5 | 40, 16.4 |
| UUID | 138, 19.9 | 119, 18.9 | 48, 18.9 |
| 22 Base64 characters | 113, 17.6 | 84, 16.7 | 45, 16.7 |
| Amount | 49, 3.4 | 36, 3.0 | 4, 3.0 |
| Timestamp | 30, 4.1 | 35, 4.1 | 2, 4.8 |

The middle column ran in a slower period, in which libzstd took about 1.4 times as long. The sparse search, which identifiers used before, takes about 55% of level 1's time.
The first design spent 30 ns on each sequence. The second gives all sequences of a block the same three codes, so only the Huffman code of the literals remains, and its counts come from a sample.
One late timestamp then cost a byte in each of 2,048 values, so matches are now measured per run of 64, and timestamps take 4.2 bytes in the job. Identifiers of varying length stay with libzstd.

### Size

**The first version broke the limit of 110% with `BIGINT` identifiers**, where the new compressor saves no bytes. Bytes per row; the variants have 2.5 million clicks:

| Input | Spark | Pages of 4,096 rows | 8,192 rows |
| --- | --- | --- | --- |
| Hexadecimal identifiers | 120.2 | 129.4 | 125.5 (104%) |
| The same rows, written by Spark | | 129.6 | 126.5 (105%) |
| Three other string variants | 121.2, 117.3, 118.7 | 130.0, 125.0, 126.5 | Not measured |
| `BIGINT` identifiers | 102.2 | 114.4 | 109.9 (108%) |

A read used to end with each of Spark's 1 MB pages. Such fragments cluster poorly, so the writer chose the large hash table, and took about 30% longer.

## Result

On 26 million clicks, in two series of alternating rounds; the output of the first was verified:

| Last stage | CPU s | Output GB |
| --- | --- | --- |
| Before | 74.5, 53.2, 55.5; 71.3, 77.9, 76.4 | 2.79 |
| Now, with the verification of duplicates | 49.2, 45.4, 35.6; 57.4, 57.6, 63.7 | 3.07 |

The median ratio is 0.77, which makes 52 CPU s of the former 68. **The target of 40 is missed.** The last run's profile has 60 CPU s:

| Part | CPU s |
| --- | --- |
| libzstd compression, nearly all for URLs | 17.2 |
| libzstd and Snappy decompression | 18.1 |
| Compression without a search | 3.4 |
| The rest of the writer: one copy of the strings, bounds, dictionaries, levels, checksums | 10.2 |
| File reads and decoding | 6.2 |
| Merge, verification and clustering | 5.0 |

The first scan's reader took 10.1 CPU s in that profile, 5.9 of them in the codecs. The last stage on 15 million simple clicks took 7.6, 6.9 and 6.9 s against 8.1, 7.1 and 8.2, at an equal size.
A copy of TPC-H's `lineitem` took 5.7 and 6.0 s against 7.5 and 8.1, and grew by 0.7%.

## What did not pay

- **Faster zstd parameters for URLs.** From a table of 2^13 and step 4, the fastest of 18 others saves 14% of the time for 10 more bytes.
- **A finer order within a page**, by campaign, channel or query string: at most 0.3 bytes. Only more rows help.
- **A Huffman table of symbol pairs** saves about 13% of the new compressor, which is under 1% of the stage.
- **Our own match finder for URLs** was not built: at 30 ns per sequence and 1 ns per literal it would tie with libzstd, [as before](parquet-string-writer.md#what-did-not-pay).
- **Views into the decompressed page** were not built. The reader's copy is 4% of the stage, and a read that spans two data pages needs it.

## File sizes, partitions and other inputs

- A file ends with its batch. **Built and reverted:** a table write that takes 1/(1.5 x slots) of the pending work in place of 1/(2 x slots). The mean file of 26 million clicks on 4 cores grew from 46 to 56 MB,
  of which half is the larger output. But a gray failure then cost 1.21 times the job's time against a bound of 1.15, and a rollback test failed. The figures of the whole stage above include this change.
  On 16 cores a slot writes only 190 MB, so files of 128 MiB would leave cores idle. They need files that span batches.
- A partitioned write now clusters its rows too, and has four tasks per partition. Its write stage fell from 13.0 to 10.6 CPU s, and its files grew by 4%. The job takes 1.38 and 1.47 times the unpartitioned CPU time, and took 1.5.
  The rest is the shuffle of wide rows and its fingerprints.
- Ingesting gzip JSON spends 35% in the JDK's zlib, 20% in parsing and 38% in the writer. A scan of `lineitem` spends 61% in libzstd. Neither reader was changed.
