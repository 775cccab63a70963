# Prefetching for the lookup and the commit

**Problem.** [On 400 workers](400-workers.md) the last stage took 21 of 47 s with all 98 stores at 100% CPU. They served 80 GB of PUTs, and about 55 GB of GETs for the columns that the first scan had skipped.
In the 13 s of the middle stages they were nearly idle. After the last batch the leader read 2,100 manifests, and 13% of its CPU time went to listings.

All figures below are from one loaded machine, with MinIO on one core. None of these changes had run on VMs when this was written.

## The lookup's columns

This was the first design. [The next section](#keeping-the-stores-busy) replaces its three rules.

A worker fills its [input cache](store-traffic.md#input-cache) with the ranges that the lookup will request for the tasks that it scanned. The Parquet reader plans those requests as usual, and a visitor gets them instead of the store, so nothing is decoded.

| Question | Chosen | Rejected, by reasoning only |
| --- | --- | --- |
| When does it start? | At the worker's first batch of a descendant of the scan's stage, which shows that the scan has ended everywhere | After the worker's own last scan: the stores are then the limit of the other workers' scans |
| How does it avoid the job's own work? | It sends a request only while the worker runs no batch, one of 2 MiB at a time. A worker whose link or CPU is the limit always has a batch | A share of the measured bandwidth, which needs an estimate of the link |
| How much? | Until the job has cached a quarter of the heap's size, or the cache finds the disk full or slow. A first scan that caches more turns it off | Up to the free disk space, which would evict segments from the page cache |

The main job ran on 4 million realistic clicks (0.55 GB), with two one-core workers and `checkpoint=always`. `s3_proxy.py` limited the store. A trial build switched the prefetching per job, alternately on the same JVMs.

| Seconds, in the order of the runs | Job without | Job with | Last stage without | Last stage with |
| --- | --- | --- | --- | --- |
| 60 MB/s in all. The log and checkpoints have a latency of 0.4 s, so the middle stages take 10 to 12 s and mostly wait, as on 400 workers | 43.3, 40.3, 40.2 | **35.9, 33.9, 32.5** | 19.2, 16.7, 18.9 | 11.2, 10.0, 10.3 |
| 60 MB/s in all, also for the log and checkpoints; the middle stages take 3.5 s | 33.4, 33.8, 34.3 | 33.1, 32.6, 35.3 | 16.0, 16.5, 16.9 | 15.1, 15.0, 15.1 |
| No limit, so the workers' cores are the bottleneck | 18.7, 21.0, 21.3 | 19.5, 23.5, 14.8 | 7.4, 9.8, 7.8 | 7.9, 9.8, 7.0 |

Every output of the first row was verified, and the last pair of the others. An earlier series like the first row gave 41.6 and 38.7 against 35.2 and 34.9 s.

**The gain is the idle time, and no more.** In the second row the last stage gains 1.4 s, but the middle stages took 4.0, 3.7 and 5.1 s instead of 3.6, 3.6 and 3.4 s: an idle worker's requests share the store with the other's checkpoints and with the log.
The third row is noise. The rules for small and slow disks and for large inputs have only unit tests.

## Keeping the stores busy

On 100 VMs the rules above prefetched 75 of about 160 MB per worker, because a worker hardly ever lacks a batch. The last stage then fetched 107 MB beside its uploads, with the stores 89% busy; before it they were half idle.
A store serves four workers, so a worker's megabyte costs it about 32 ms, and the worker 6. On 400 VMs the slowest servers (60 MB/s) were saturated throughout the scan, while the fastest idled for half of it.

**Wrong guesses.** A second request in the worker's idle time, and a start in the scan's tail, were to suffice; they added 45 to 65 MB of 480 here. And the input was taken to be 219 MB per worker, from the 125 bytes per click in the manual. It is 240, so the waste was smaller than it seemed.

The local runs have 5.25 million generated clicks (723 MB), three one-core workers with 150 tasks each, and two MinIO servers behind `s3_proxy.py` at 45 MB/s each. They are warm jobs on a loaded machine; each series has a verified output.
The sample reads 47 MB of that, because it takes at least eight files; on 100 workers it reads under 1%.

| Change | Its own gain |
| --- | --- |
| Prefetch beside the batches (`scan.lookup_prefetch=always`) | GETs of the last stage 435 to 300 MB, where the proxy is saturated until then. On 100 VMs 20.7 s with `idle`, against 18.7 to 22.1 in five jobs, which is within the noise |
| **One range of the scan per worker.** Scattered batches each fetched a footer and the pages at both ends, and the smallest ones had no owner in the lookup | 828 to 855 MB in 398 to 437 requests became 790 in 332. On 100 VMs the lookup's tasks on another worker fell from 11% to 6%, and its batches from 670 to 525. The simulated times after losses are unchanged |
| A read waits for a running request that has a quarter of its bytes | Not measured alone. The running and the queued batch no longer fetch one footer twice, and the lookup's start cancels nothing |
| One request per file, and a backoff after a slow one | No measurable gain on two servers of 110 and 35 MB/s. It bounds the queues on slow servers, which that setup cannot show |
| No request in a nondeterministic stage | On 100 VMs the last GET ended 0.35 s into the draw, before most of its checkpoints began |
| No limit of a quarter of the heap | See the next section |
| The scan's output is not [narrow](mass-loss.md) | A heavy first partition of the deduplication was extrapolated to ten times its input, so the scan's 208 MB were often uploaded, in 0.4.0 too. The draw then waited: 2.2 to 3.7 s against 0.7 to 0.8, and the job 15.4 to 18.1 s against 13.6 to 14.0 |

| GETs of the clicks on 100 VMs, per worker; the input has 240 MB | Sample and scan | Middle stages | Last stage | All | Requests |
| --- | --- | --- | --- | --- | --- |
| Before | 93 MB | 75 | 107 | 275 | 135 |
| With the first three changes | 143 | 105 | 21 | 269 | 113 |

On 400 VMs, with the backoff and the lead's rarer steals, a worker fetched 252 MB instead of 289, and 9 of them in the last stage instead of 37. But 97 MB were prefetched during the scan, whose last small batches waited 0.4 to 1.5 s for servers, while the stores idled after the draw.
So during the scan any request of over 0.1 s now pauses its file; before, that took 0.2 s, and the pause began at zero. **This has not run on VMs.** The scan's three latest batches had another cause: requests of its first second crawled for 5 s on a server that answered new ones quickly.

What remained on 100 VMs are the stolen tasks of the lookup (21 MB), the sample (2), and boundaries and revoked batches (6).

| Not built | Evidence |
| --- | --- |
| A thief reads the owner's cache | It would save 0.5 s of the stores' 15 s, and need a new request between workers |
| A cache in the heap | Writing takes 2.5% of a worker's CPU time on the VMs, half of it the kernel's clearing of new pages, and reading 0.8%. The gain would vanish at 30 TB |
| Computing on a row group's first ranges | The slowest servers' bytes set the scan's time. A first row group has 0.4 s of CPU time to overlap |
| Offset indexes for chunks under 1 MiB | Adjacent batches now share those chunks, and their parts would need further requests |

## Beyond the cache

The same input, with heaps of 256 MiB and `shuffle.prefetch=disk`, on servers of 110 and 35 MB/s. A trial build limited each worker's directory. The first scan reads 82 MB per worker, and writes 70 MB of segments, which their readers store again.
All files fit in the page cache, so no run shows a slow disk. Ranges are over three jobs.

| Disk per worker | GETs per input byte, 0.4.0; now | Of those in the last stage | Requests per GB |
| --- | --- | --- | --- |
| 130 MB: the shuffle evicts all keys | 1.43 to 1.55; 1.43 to 1.48 | 0.99 to 1.11; **0.72 to 0.80** | 835 to 953; 849 to 895 |
| 220 MB: the keys fit | 1.17 to 1.22; 1.10 to 1.14 | 0.73 to 0.79; **0.31 to 0.44** | 602 to 632; 545 to 627 |
| Unlimited | 1.18 to 1.22; 1.10 to 1.15 | 0.74 to 0.78; **0.05 to 0.27** | 593 to 633; 586 to 653 |

A worker used to prefetch nothing once it had cached a quarter of its heap, which at 30 TB the first scan alone does. Now the disk's measured speed and its free space are the limits, and the prefetch takes the space that the first shuffle leaves.
**Keys that no disk can hold are still read twice, which adds a third to the GETs.** Only their time has changed. The identifiers are 77% of those bytes, and the deduplication needs them; the four narrow columns that it could omit are 13%, but [would refute it often](distinct-speculation.md#designs).

## The cost on a fast store

`benchmarks/run main_job --production` with 4 million clicks (0.62 GB) and MinIO on the same loaded machine; all outputs verified. The new build includes the release's other changes, such as denser output files.

| CPU s per input GB | 0.4.0 | Now | With `scan.lookup_prefetch=never` |
| --- | --- | --- | --- |
| A running cluster of four cores, the shuffle in memory; alternating | 36.1, 37.4, 40.0 | 37.3, 38.6, 41.1 | 37.6, 36.9, 36.0 |
| Fresh processes on one core, a heap of 256 MiB, `shuffle.prefetch=disk`; simultaneous | 98.4, 96.3 | 103.7, 98.4 | |

**Where the store is no bottleneck, the prefetch gains nothing, and costs about 4%.** A worker whose scan has hardly waited for the store could skip it. That needs a run on VMs, where a worker with only fast servers would skip it too.

## The manifests

The leader reads a batch's manifest when the batch reports it, and keeps up to a 64th of its heap of them, verified by their checksums. The commit reads whatever is missing, as after a failover.

| Concatenation of 2,100 manifests on MinIO without a proxy, in alternating runs | Milliseconds |
| --- | --- |
| Read at the commit, 64 at a time | 2,728, 1,924, 2,003 |
| Prefetched | 37, 35, 74 |

One store core limits the first row. With 98 stores the limit was the leader, which spent about 0.5 s of CPU time there, so the gain should be nearer to that. The commit still lists the data files to check them.
Sending the manifests inside the reports would save the requests too, but would need a second form of a logged record.

## The listings

They were the cleanup passes of earlier jobs, which repeat for an hour after any abandoned batch. By the code, a pass lists about 22 directories, each on all 98 servers, and 17 of them are for checkpoints.
The intervals are a promise, so the pass became cheaper. The 16 prefixes exist for Amazon's request limit, which a sharded bucket does not have, so it now gets one. A leader that has seen a job's submit also skips the directory of release 0.2.0.
That leaves about 6 listings per server; the CPU time was not measured again. The search for an XML parser in each virtual thread was a sixth of a listing's cost, and stays: avoiding it takes a process-wide property.
