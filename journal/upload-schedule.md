# Uploads to a sharded bucket

## Problem

On 400 workers and 98 one-core MinIO servers, the last stage took 16 to 20 s, and plain PUTs of its bytes 12.7 s. A worker wrote one file per batch, of up to 128 MB. The traces show three losses:
the servers idled for the first 3 s; up to 12 uploads then queued on one server, and a file took up to 11 s; and a worker sent 44 probes, half of them for manifests of 8 KB.

## Model

A fluid model has 400 workers that share one core between encoding and sending, and 98 processor-sharing servers whose speeds differ by a factor of 2. A probe's latency grows with its server's uploads, with log-normal noise.
It has no work stealing and no reads. Its floor is about 13 s. Times are those of the last worker, as means of four seeds.

| Files of a worker, MB | Any number of uploads | Two at a time | One at a time |
| --- | --- | --- | --- |
| 93, 47, 47, as before | 22.1 | 20.4 | 20.5 |
| Small first files only | 18.9 | | |
| Small last files only | 22.3 | | |
| Both, with 51 in the middle | 19.7 | 17.6 | 16.4 |
| 24 | 18.2 | | |
| **16** | 17.4 | **15.2** | 16.2 |
| 8 | 15.8 | 15.2 | 16.3 |

**Wrong guess: the tail needs small last files.** It comes from large files that were placed long before. The limit on concurrent uploads matters because a file chooses its server only when it starts.

A second version has two servers at a third of the mean speed, 12% fewer bytes, and a cost per probe of 1 or 6 ms. The higher cost is from a regression of the real servers' CPU time, and may be confounded with the uploads.

| Choice of server, for files of 16 MB | s at 1 ms | s at 6 ms | Probes per worker |
| --- | --- | --- | --- |
| The first of 4 to answer | 13.5 | 14.1 | 43 |
| Of 3; of 2 | 13.6; 14.7 | 14.1; 15.2 | 32; 21 |
| Of a fixed set of 4 per worker, which saves connections | 13.3 | 14.2 | 43 |
| The server of an upload that was faster than the worker's average, or else of 4 | 12.7 | 13.1 | 25 |
| **The same, up to 1.3 times the average** | 12.7 | 13.0 | 13 |

## Decision

- **A file ends at 14 MiB, or at an eighth of what its slot has written in the stage.** That needs no estimate and no message, and bounds a file's share of the stage at any size.
  At 30 TB a slot writes about 4.7 GB, and has files of 128 MiB after the first GB (calculated). Locally the output grew by 0.2%. Amazon S3 has no such fixed capacity, and keeps its files, as do compactions and exports.
- **Two uploads per slot.** One below 4 MB/s returns its permit, or two uploads to a paused server would stop their worker.
- **A quick upload passes its server on,** at most five times, and only if the first probe had found a busy server. Idle servers keep their equal shares.
- **A manifest follows its batch's last file** without probes.

Weights from the leader were not built: they would need each worker's rates in its heartbeats, and lag by at least one of those.

## On 100 workers and 25 servers

A build with the file sizes, the two uploads and the manifests, but without the reuse, ran the last stage in 7.7 to 9.0 s against 12.2 and 14.2. It also had 16% fewer bytes and a better prefetch, so that is not this change's own gain.
Its own traces are these: the slowest 1% of the uploads fell from 7.3 to 2.9 s, the probes for manifests from 25 to 0.8 per worker, and the servers were over 90% busy from 1.3 s after the first upload, against 2 s.
One server still collected 21 uploads, because it had answered probes as fast as the others just before it slowed down.

## On 400 workers and 98 servers

The two builds ran on different machines, and the new one also has a fifth fewer bytes, so only the shapes compare. The traces are those of one warm job each.

| | 0.4.0 | All changes |
| --- | --- | --- |
| Last stage, s | 15.9 | 9.8 to 11.9 in four jobs |
| From the first upload until the servers are 90% busy, s | 2.7 | 1.7 |
| Uploads' slowest 1%; the slowest, s | 8.2; 11.4 | 2.2; 3.3 |
| Files; probes per worker | 5.9; 43.6 | 12.3; 27.5 |
| The draw's checkpoints: slowest 1%, s | 2.0 | 0.6 |
| Planning, s | 1.3 | 0.5 |
| **Commit, s** | 0.5 | **0.6 to 0.7** |

**What stands in the way.**

- The servers are 98% busy for 5.5 s of the stage, and only fewer bytes shorten that part. Even an idle one was 19% busy once it had exchanged packets with all workers, outside MinIO.
- A batch keeps its position in the leader's queue until its uploads end. Its worker can then idle with tasks of its own, which others steal and read again: 9 to 21 MB per worker.
- The commit decodes twice as many files as before. It has three gaps of 50 to 80 ms without a request, and about 15 sequential requests. The second check no longer decodes them, which that run did not have.
- The draw still ends up to 0.9 s after its last batch. Most of its last checkpoints are those of slow workers, which took up to 0.4 s from the command to the first request.

With one of 6 local servers paused for 25 s from the stage's start, the stage ended after 6.5 s, and 0.4.0 waited for the server (one run each, both verified).

## Checkpoints

A batch of the draw is accepted only with its checkpoint. A hash gave the servers 1 to 10 of the 400 objects, and a slow one with 9 ended the stage 1.3 s after its last batch.
An urgent first upload now takes the quicker of two servers. A rotation would have changed the names of stored checkpoints, and still have given the slow server 4.
Recording the choice in the log would have touched every segment list. A reader asks the first server and then the second, so a moved object costs a restore or a reading batch one more small request.
