# Prefetching for the lookup and the commit

**Problem.** [On 400 workers](400-workers.md) the last stage took 21 of 47 s with all 98 stores at 100% CPU. They served 80 GB of PUTs, and about 55 GB of GETs for the columns that the first scan had skipped.
In the 13 s of the middle stages they were nearly idle. After the last batch the leader read 2,100 manifests, and 13% of its CPU time went to listings.

All figures below are from one loaded machine, with MinIO on one core. None of these changes had run on VMs when this was written.

## The lookup's columns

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
