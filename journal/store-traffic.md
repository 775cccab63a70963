# The main job's traffic with the store

## Problem

On one-core test VMs the [late plan](late-materialization.md) was no faster than 0.2.0. With 40 workers, 16 MinIO servers and 70 million realistic clicks (8.9 GB in, 8.4 GB out), the
scan and the last stage took 29 of 40.5 s, while the tasks used under a fifth of the cores. The input was read twice, a slot waited for windows of up to 32 MiB from
one server at a time, and files rotated over servers whose speeds differ by a factor of 2.

Plain transfers of the same bytes took 11.5 s for the GETs (6.1 s on the median worker) and 9.3 s for the PUTs. One server was replaced and the data
generated again after that, so these floors are approximate for the runs below.

## Each change's gain

A trial build switched one change off per job, on the same warm JVMs. Every output was verified. Traffic passes through tunnels that use the machines' cores.

| Commit `4ae0d80f`, in two alternating rounds | Job s | Scan s | Lookup and write s |
| --- | --- | --- | --- |
| All changes | 33.9, 32.1 | 14.0, 13.9 | 10.2, 10.1 |
| Without the input cache | 42.7, 39.7 | 13.2, 13.9 | 17.3, 15.4 |
| Without the choice of server | 37.7, 34.8 | 17.0, 15.0 | 11.2, 11.4 |
| Without smaller first files, which is today's code | 29.9, 32.2 | 11.9, 13.4 | 9.8, 10.1 |

The last three rows have the same scan, apart from the cache's writes, so its spread is noise. In an earlier series the last stage took 11.3 s, 16.2 s without the cache, and
16.5 s without the choice of server and the restarts (one run each).

## Input cache

The cache sits below the Parquet reader and knows only byte ranges. It needs the task owners: without them 4% of the cached bytes were read again, and with them
the lookups fetched 1.1 to 1.7 GB from the store and 11.5 to 12 GB from the disks. Writing and reading cost about 0.6 s of CPU per GB.

- **Checksums stay in memory.** A file that is replaced by another valid one is then detected too, and there is no stored format.
- **No fixed size.** The disk is used while twice its measured write time per byte is below the store's. The page cache hides a slow disk at first, so such a disk gets what is free of cost.
  A limit on the disk's share of time was rejected: writeback would keep the disk saturated, and segment writes would be throttled with it.
- **Free space is polled** every 0.1 s against a reserve of 2 GiB, because segments, spills and other workers on the disk write through paths that the cache cannot intercept. When a file of 1.5 GB appeared on a disk of 3.2 GB,
  866 MB of cache were gone within a second, and the job's output was unchanged.
- **A stolen task reads the store,** not its owner. The misses above are all that a read from the peer could save.

The rule for slow disks is tested only with a simulated clock. No run had a slow disk, or more input per worker than page cache.

## Read-ahead

A scan of 1.2 GB on two slots, through a proxy with 40 ms of latency and 80 MB/s per connection, on a loaded machine, in alternating runs:

| | Stage s | Without its CPU time per slot |
| --- | --- | --- |
| Before | 11.0, 7.4, 9.2 | 5.8, 4.6, 5.0 |
| After | 4.9, 7.0, 5.4 | 2.0, 3.0, 2.3 |

**On the VMs it gained nothing** (10.8 s before, 9.6 to 10.8 s after, on the first data set). There the slowest server is saturated from the scan's second second to its end, and an object has one server.
That server also delivers bytes twice: the scan fetched 9.7 to 10.3 GB for 8.9 GB, with 1 to 14 duplicated batches. A duplicate reads from the same server, and a revoked queued batch discards its read-ahead.
The leader cannot tell a slow server from a worker's slow link. Having the worker report that difference was not built.

## Uploads

- **The server that answers a HEAD first gets the file.** It needs no state, and about half of the files moved. A worker uploads too few files in a stage to learn 16 speeds, and a fixed server per worker would leave servers empty on a small cluster.
  The price is uneven shares for later readers: a generated table had 302 to 741 MB per server, and the slowest server of the scans held 649 MB. Scans of it took 11.4 to 17.0 s, against 9.6 to 10.8 s for the rotated
  table, though with other builds and one other server.
- **A lagging request is aborted and sent again,** not raced. Two concurrent requests would need two buffers, and the loser of two PUTs could create its object after the job's cleanup. For that reason a PUT whose last byte was sent is
  never aborted and never changes its name. A stalled read ends after 0.9 s instead of 15 s in the tests. Without faults, 12 to 46 requests per job were restarted and lost at most 51 MB; no gain was measurable there.
- **Multipart uploads were not built.** A killed worker would leave parts that no listing of objects shows, and the first row group takes more than half of the first file's time anyway.
- **Wrong guess: the stores idle until the first files are finished, so smaller ones would gain 2 s.** Single runs agreed (11.3 s against 9.3 s with files of 32 MiB), and the change landed as `104a2f0c`. The gain was the JVMs' warm-up, as the table shows, and it was reverted.
- A batch passes its slot on during its last uploads if the memory for transfers has room. In the 10 jobs that logged this, it always had room.

## CPU time

The client takes 0.85 s per GiB for GETs of 8 MiB, and 0.6 s for PUTs. A GET's share of the SDK and its signer is 3 ms in a young JVM, which is 0.4 s of the former. Ranges now use pooled arrays, and the offset indexes come with the footer's request; neither was timed alone.
GETs that bypass the SDK could save up to 0.4 s per GiB, about 1% of the job's CPU time, but would need their own addressing and redirects for Amazon S3. That was not built.
