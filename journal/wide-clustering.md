# Clustering a whole batch

## Problem

On a cluster the stores' PUTs limit the last stage. They were 89% busy in it, and a byte per row costs about 32 ns of its wall time there and 7 ns of the worker's CPU time.
Its tasks have 11,000 rows, and a scan's page ends with its task. So the [window of 64,000 rows](last-stage-limits.md) never applied, and the output had 119 bytes per row.

## Method

One warm worker of one core, MinIO, 1.75 million clicks of `lineal generate` with string identifiers, and 150 scan tasks, as on the cluster. Its eight batches have 828,000 to 11,000 rows.
An AMD EPYC VM at a load of 30 to 50, whose 32 threads share 32 MiB of L3. Builds ran at the same time on different cores, and equal ones differed by up to 8%. Sizes are exact, and all outputs were verified.

## Roofline

Bytes per row. The entropy follows from the generator's draws, and for the URL it is an estimate.

| Column | Before | Now | Entropy | What is left |
| --- | --- | --- | --- | --- |
| `landing_url` | 73.3 | 52.8 | 37 | 3.7 sequences take 10.5 bytes. One Huffman code serves tokens, digits and words |
| `click_id` | 18.9 | 18.9 | 16 | A dash is too short for a match, and each literal length takes 3 extra bits |
| `visitor_id` | 16.2 | 15.0 | 13.5 | Each page has the frequent visitors once |
| `click_ts` | 4.8 | 5.4 | 3.5 | `PLAIN` microseconds of millisecond values. A window spans two days here, and half an hour on 400 workers |
| `cost_micros` | 3.0 | 3.0 | 2.1 | Whole bytes |
| The other nine | 2.9 | 1.8 | | |
| **All** | **119.1** | **97.0** | | |

Profile samples of the last stage before `SubgroupColumn`, in ns per row. The last column is the same work alone, in the cache.

| Part | Before | Now | Alone |
| --- | --- | --- | --- |
| libzstd compression, nearly all for URLs | 403 | 385 | 310 |
| libzstd decompression | 300 | 309 | |
| Copies of strings: the reader's, into the buckets, into a data page | 111 | 260 | |
| Huffman coding of identifiers | 45 | 39 | |
| All the rest, in which no item has more than 40 | 411 | 581 | |
| **All** | **1,270** | **1,574** | |

Per-task set-up and page headers take under 2%, and a batch keeps its pages open between tasks, so small tasks cost nothing else.

## Changes

All but the first follow `write.favor_compression`, which by default applies to unpartitioned tables in an object store.

| Change | Bytes per row | ns per row |
| --- | --- | --- |
| The first prefix has 20 bytes in place of 24, which split short hosts. Measured on a local table | -0.6 | 0 |
| `PrefixBuckets`: about 450,000 rows in 32 buckets, each also grouped by 40 and 64 bytes. The longer prefixes alone save 2 bytes | -19.1 | 200 to 280 |
| Dictionaries survive the buckets. Without that, the writer hashed each channel and country again | 0 | About -80, included above |
| A denser search, chosen from 512 KiB. The last 128 KiB of a clustered page can be one host, for which the weakest search suffices | -1.3 | 20 |
| `RepeatedRecords`: one hash lookup per identifier, and FSE codes for the two kinds of sequence | -1.2 | 25 |
| `SubgroupColumn`: within a prefix, rows are grouped by a correlated number, here the campaign. On DuckDB's files a weaker search then gives the same URL size | -0.6 | 15 |
| A bucket gets its final arrays at an eighth of its size, where it doubled them. A cold job's page faults in the buckets fell from 430 to 230 ms | +0.1 | Not measured |
| A worker's first window is a third as large, so that the stores start earlier | About +0.5, estimated | Not measured |

With `BIGINT` identifiers the output falls from 99.0 to 78.8 bytes, and from DuckDB's files on MinIO, whose tasks are large, from 117.9 to 97.8.
DuckDB reads the new files in 424 ns per row against 468, and pyarrow in 406 against 473 (best of 14).
On 100 workers the buckets alone took a worker's output from 196 to 165 MB, and the stage's task time from 2.6 to 3.15 s. The job fell from 23.0 to about 19.5 s, together with other changes.

**The batch is the window,** so small batches give larger files. These sizes are without `SubgroupColumn`:

| Rows in the batch | 11,000 | 22,000 | 55,000 | 100,000 | 419,000 | 828,000 |
| --- | --- | --- | --- | --- | --- | --- |
| Bytes per row | 116.9 | 111.3 | 105.3 | 101.8 | 95.7 | 95.6 |
| With half the memory | | | | | 98.2 | 97.7 |
| With 1.8 times the memory | | | | | 95.5 | 93.8 |

Half the memory saves about 85 ns per row, and 1.8 times costs 50. The buckets take a fifth of the operators' memory, which the stage does not otherwise use.

**The costs.** The stage takes about a quarter more task time, of which the worker gets about half back when it sends the files. A worker's first job takes 0.5 to 1.1 s more, for page faults and compilation.
A row group's bounds on a column in input order, such as a timestamp, now cover its whole window, which a [review](rechecks/0.4.1-output.md) has limited to 500,000 rows.
For a local table the buckets would cost about a tenth of the stage and save only page cache, so there they are off.

[Earlier buckets](string-clustering.md#across-pages) were deleted because their trigger hardly fired. These depend only on the table's location.

## What did not pay

- **Our own match finder, a third time.** With rows in sorted order, the common prefix needs no probe, and the rest was probed only at delimiters and at the end of a match.
  It found 3.7 sequences per URL and an estimated 51.5 bytes, against libzstd's 51.2. But its search alone took 176 to 200 ns, and libzstd takes 300 to 317 with its entropy coding, for which ours would need about 80.
  Comparing 32 bytes without a branch, and copying the literals in a second pass, changed nothing. Without the probe at a match's end it lost 7 bytes.
- **Stronger libzstd strategies.** The double-fast one saves 0.3 bytes for 150 ns, and the greedy one 1.1 for 1,100. libzstd saves 0.5 bytes on visitors, for three times our time.
- **Ordering by the campaign first** costs 3 to 5 bytes.
- **Prefetching a bucket's URLs once, and hashing the prefixes in blocks of 128 rows,** each moved the stage by less than 1%.
- **The longer prefixes in a local window** of 32,000 rows: 1.1 bytes for about 40 ns.
- **One id for the six columns of the exception merge** saves 50 of a stored row's 390 bytes, but no time: the writer's gather then misses the cache.
- **64 buckets, or input pages of 4,000 rows,** were within the noise. We had expected the copy into the buckets to run at the L2 cache's speed, but it is bound by writing to memory.
- **A faster Snappy decoder.** It takes 6 ns per element, and 0.75 of libsnappy's time. Copies of 16 bytes, lengths without the table, lengths computed in advance by words, and `Unsafe` gave 0.63 to 0.88.
  Without any copy it takes 0.6, so the instructions per element are the limit.

## A cold worker

On 400 new workers the first job took 52 s and the fourth 26, before the buckets were trained or presized. Of a worker's 23 CPU s in the first, C2 took 4.4, C1 2.6, interpreted and C1 code 3.7, and page faults 3.4, of which the buckets had 1.0.
No method had more than 0.04 s of that slow code, so a change of single loops cannot remove it. What could is the work of an idle new worker: touching its heap, and a warm-up job.

## One machine

Nothing here makes a local job faster. Of the stage's 1,600 ns per row on DuckDB's files, the codecs take 930, the copies of strings 160, and file reads 40. No other item has more than 30.
In a fresh process on 4 cores, 8 million clicks took 40 CPU s: 6.1 in the compilers, 8.3 in interpreted or C1 code, and 3.3 in page faults, of which no method has more than 0.6.
