# The main job on the production path

## Problem

With HTTPS, `checkpoint=always` and 60,000 partitions, the main job took 0.82 of the CPU time of 0.3.0, against a target of 0.65.

All figures are from 8 million realistic clicks in 18,462 partitions, which is as many rows per task as 26 million in 60,000. They come from four cores of a machine with a load average of 30 to 90 on 32 cores. Outputs were verified unless a row says otherwise.

## Profile

CPU s of the third job on two workers of two cores and their coordinator. The columns are from different series, so small differences mean nothing. The output of the first was not verified.

| Part | Before | After the changes below, but before the last ones to the Parquet writer | 0.3.0, beside that | A lower bound |
| --- | --- | --- | --- | --- |
| zstd, Parquet reader and writer | 21.4 | 17.9 | 26.4 | |
| Shuffle writer, reader and transport | 7.9 | 6.9 | 8.2 | 1.0: 450 MB, copied 14 times at 6.3 GB/s |
| Operators, digest, fingerprints | 7.8 | 6.2 | 7.0 | 0.9, scaled from the hand-written plan's operators |
| S3 client, TLS, checkpoints, input cache | 11.9 | 8.9 | 12.5 | 0.7, the ciphers in the first profile |
| JIT compilers | 4.4 | 5.3 | 2.5 | 0 in a long job |
| Collector, leader, other | 7.1 | 7.8 | 8.0 | |

**The wrong guess** was that one large cost remained. Outside zstd no method has more than 4%.

## Changes

| Change | Its own gain |
| --- | --- |
| [Task fusion](task-fusion.md) and the [short digest](distinct-speculation.md#the-short-digest) | Middle stages 6.9 to 5.1 task CPU s; first shuffle 446 to 359 MB |
| [Row ids and repeated keys](one-exchange.md#after-the-first-run-on-400-machines) | First shuffle 359 to 328 MB, which is 42 bytes per row instead of 57 |
| The AWS SDK and its HTTP client compile after a twentieth of the calls; a worker's few hundred requests ran in the interpreter | S3 client 5.6 to 2.8 CPU s in the third job; not verified, and not measured in the first job |
| [A fixed heap for `lineal worker`](garbage-collection.md#the-initial-heap-of-a-worker) | 39.5 to 37.6 CPU s. Local clusters had it already |

| Not built | Evidence |
| --- | --- |
| Buffers below TLS, which makes a system call per 16 KiB | The kernel has 1.6 of TLS's 3.1 CPU s, and part of that is copying |
| Verifying a checkpoint in its upload buffer | The second read and the first checksum take 0.2 CPU s |
| Requests without the SDK | It would duplicate the handling of errors, regions and encryption |

## Results

| Configuration | CPU s | 0.3.0 | Ratio |
| --- | --- | --- | --- |
| `benchmarks/run main_job --production --running-cluster`, one worker of four cores, three alternating rounds | 48.6, 48.1, 45.1 | 72.0, 63.4, 59.5 | 0.67, 0.76, 0.76 |
| One core and a heap of 256 MiB, so a shuffle of 1.7 heaps; second and third job, simultaneously | 60.2, 49.6 | 73.4, 64.4 | 0.82, 0.77 |
| A heap of 128 MiB, so 3.3 heaps; second job | 90.4 | `OUT_OF_MEMORY` | |

**The target is missed.** On four one-core workers with local files, `shuffle.prefetch=disk` took 9.7, 10.2, 8.2 and 8.0 s, alternating with 11.3, 10.6, 8.4 and 8.0 s for the default. Its files fit in the page cache.

## Spilling

With local files, 26 million clicks succeed on a heap of 128 MiB in 60,000 partitions, and on 256 MiB in 4 partitions of 6 million rows.
From S3, 2 to 8 batches of the last stage ran out of a heap of 128 MiB, and succeeded on a retry. An open remote file held 40 MiB without a reservation.
That amount now shrinks with heaps below 512 MiB, and no batch of the measured job failed.

## A second profile

The same input on two warm workers of two cores, at load averages of 45 to 65; CPU s of one job with [two waves](small-tasks.md#two-waves-for-a-small-stage) off. The lower bounds are those of the first profile.

| Part | CPU s | A lower bound |
| --- | --- | --- |
| zstd | 12.3 | The same, for these files |
| Parquet reader and writer, the last stage's operators | 11.1 | |
| Shuffle writer, reader and transport | 6.3 | 1.0 |
| Other operators, digest, fingerprints | 4.9 | 0.9 |
| TLS with its system calls | 2.8 | 0.7 |
| AWS SDK, HTTP client, S3 store | 1.6 | |
| Input cache; checkpoints without their uploads | 1.1; 0.5 | |
| Compilers, collector, messages, other | 4.8 | |
| Coordinator | 3.7 | |

Of 49 CPU s, the three rows with a gap to their bound could lose at most 11. No method in them has over 2% of the job.
In three alternating rounds with verified last outputs, commit `10420a91` took 43.7, 52.9 and 41.8 CPU s, and 0.3.0 took 70.7, 63.3 and 60.7: ratios of 0.62, 0.84 and 0.69. The build before it had 0.66, 0.81 and 0.63. **The noise exceeds their difference.**

| Not built | The most that it could save |
| --- | --- |
| Checkpoints of small segments in the heap, verified in that buffer | 0.4 of 66 CPU s in an earlier profile, and nothing for the segments of 30 TB |
| Hashing packed strings without formatting them | 0.8 of 66 |
| Delaying log entries that nothing waits for | 1.0 of 66. S3's latency already groups them |

## A heap of 128 MiB

`--worker-memory=256m` leaves that heap. On one core the collector and the entry barriers that it arms took 32 of the worker's 75 CPU s, mostly in the last stage, whose live data is 60 to 95 MiB.
One first job each, simultaneously, unverified:

| Options | Job CPU s | Collector threads | Marking cycles | Full collections |
| --- | --- | --- | --- | --- |
| Default | 105.9 | 25.4 | 190 | 61 |
| Marking from a fixed 85% | 88.3 | 15.8 | 20 | 98 |
| Marking from 70%, without class unloading | 123.7 | 23.8 | 132 | 67 |

Neither was adopted. The gain of the second row is one run, and it replaces marking by full collections, which would pause a large heap for seconds. A heap of 3 GiB spent under 1 CPU s in the collector.
Finding what the last stage holds without a reservation is the likelier remedy.
