# The S3 store

## Problem

With checkpoints, a one-core worker sends all its shuffle output to the store, so the client's CPU per byte is job time. One small server cannot take the traffic of 1,000 nodes.

## CPU per byte

CPU seconds of the calling thread per GiB, for objects of 16 MiB on MinIO over loopback HTTP, after warm-up, on a shared VM. The SDK's chunked encoding was off throughout.

| Change, each on top of the last | PUT | GET |
| --- | --- | --- |
| AWS SDK with its Apache 5 adapter, and a CRC32C header | 2.09 to 2.16 | 0.48 to 0.56 |
| Unsigned payload | 1.24 to 1.29 | 0.46 to 0.51 |
| Our own adapter, which writes 128 KiB instead of 8 KiB at a time | 1.03 to 1.05 | 0.46 to 0.49 |
| One write watchdog per upload instead of a timer per write | 0.83 to 0.86 | 0.57, on a busier machine |

Over plain HTTP the SDK insists on a SHA-256 of the payload, and the server computes it again; without it one stream rose from 195 to 320 MiB/s. The signed CRC32C header still makes the server reject a corrupted upload, which a test checks. It does not stop tampering, but on plain HTTP nothing protects downloads from that either.

I expected the larger writes to halve the rest. They gained 18%, because my timer for each write woke a thread 8,000 times per GiB. What remains is mostly the socket write and two copies.

A small GET costs 1 to 1.5 ms of CPU in a young JVM, nearly all in the SDK's request pipeline, so callers should read few large ranges. Listed servers now [avoid that](#requests-without-the-sdks-pipeline). The first request took 0.8 to 1.0 s of class loading, so the AOT training run includes S3 requests.

## HTTPS

A profile of the main job's production path, on 1 GB and a warm worker of a loaded machine, had 86 CPU s. GETs took 3.7 of them, the input cache 2.9, checkpoints 2.2, and other uploads and their threads about 3.
The SDK's work per request was about 1.6 s of that, and the second CRC32C of a checkpoint 0.1 s. No single copy exceeded 0.9 s.

The changes were timed with three threads that alternate 0.5 GB of PUTs and 0.5 GB of GETs, under the launcher's JIT options and without the start-up cache. Figures are the process's CPU s per GB.

| Change | First 0.5 GB of PUTs | Later PUTs | Later GETs |
| --- | --- | --- | --- |
| None | 11.2, 11.0 | 1.8 to 2.1 | 2.6 to 3.2 |
| **Compile `com.sun.crypto.provider` at a hundredth of the thresholds** | 4.8, 4.9 | 1.9 to 2.1 | 2.7 to 3.1 |
| None, in a quieter series | 8.6, 8.5 | 1.3 to 1.8 | 1.8 to 2.5 |
| A socket below TLS that reads 64 KiB and writes 128 KiB at a time; not kept | 9.4, 9.1 | 1.3 to 1.8 | 1.6 to 2.3 |

The JDK's AES-GCM uses the processor's instructions only in code from C2, and the launcher's high thresholds delayed that by hundreds of megabytes. Each new process saves about 3 CPU s.

**Wrong guess: system calls.** The JDK reads each record of 16 KiB with two of them, and writes it with one. Buffering lowered their time from 4.1 to 3.8 s per 10 GB, and its copies added 0.8 s.
The kernel's cost is per byte. Warm, the ciphers take about 0.2 s per GB, so another cipher suite has little to gain, and was not tried.

With `benchmarks/run main_job --production --running-cluster` on 1.1 GB and 4 loaded cores, the job took 50.6 and 45.8 CPU s per GB, and 0.3.0 took 41.1 and 48.8.
The store's client is about an eighth of that, so it cannot bring the job to 0.65 of that release.

## Requests without the SDK's pipeline

A one-core worker makes about 250 requests per job, so the SDK's code never gets warm, and each of 98 servers had its own client. `PathStyleClient` sends the GETs, PUTs, probes and listings of a bucket in
`LINEAL_S3_ENDPOINTS` with only the SDK's signer. Other buckets keep the SDK: Amazon's addresses, regions and access points cannot be tested here, and the split leaves both paths covered by the same tests.

Profiles of the second to fourth job, with 4 one-core workers, 6 MinIO servers and 7 million clicks, on a loaded machine:

| Change | Its own gain |
| --- | --- |
| GETs, PUTs and probes | The client and its compilation, without the sockets, fell from 11.7 to 6.5% of the workers' other work. On 100 VMs the client alone fell from 4.0 to 1.8% of a worker's samples |
| Listings | The leader's samples in them fell from 289 to 105. On each new virtual thread the SDK searched the class path for an XML parser. A plan lists 12 times on each server, and a commit 4 times |
| A range read verifies its server's marker only if the object is missing | In its third job on 98 servers, a worker still read 9 markers, each before the request that it needed and at 126 ms in the scan. Uploads still read theirs |

**Wrong guess: the early compilation of the SDK and HttpClient no longer pays.** With their thresholds scaled by 0.05, 0.25 and 1, they and their compilation took 1.3, 1.7 and 1.8 sampled s.

MinIO's CPU time on one core, without a tunnel:

| Request | ms |
| --- | --- |
| PUT of 4 KB; of 8 MB | 1.9; 27.3. With a CRC32C 1.9; 27.8 |
| GET of 4 KB; of 8 MB; a range of up to 1 MB | 0.7; 9.7; 1 to 2.4 |
| HEAD of a missing object; on a new connection | 0.4; 0.7 |
| Listing of no key; of 1,000 or more | 0.5; 26 per page |

So our checksum costs the server nothing, and only fewer bytes and requests help it.

## Timeouts

The SDK's retries are off: they do not cover reading the body, and one loop of ours counts and classifies every failure. A socket timeout does not end a blocked write. The first version limited an upload's duration by its size, which would also have cancelled slow uploads that were making progress on an overloaded server. The watchdog aborts only after a period without progress.

## Several servers

The first design gave each job a list of checkpoint directories, one per server, and would have needed the same for table data and results. Sharding a bucket by key hash inside the store needs no change in any caller, and put-if-absent still works because a key has one server. The price is that a listing asks every server, the list cannot change while the bucket has objects, and other engines cannot address the bucket.
