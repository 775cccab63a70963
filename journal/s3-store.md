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

A small GET costs 1 to 1.5 ms of CPU in a young JVM, nearly all in the SDK's request pipeline, so callers should read few large ranges. Using only the SDK's signer would remove most of that, and was not tried. The first request took 0.8 to 1.0 s of class loading, so the AOT training run includes S3 requests.

## Timeouts

The SDK's retries are off: they do not cover reading the body, and one loop of ours counts and classifies every failure. A socket timeout does not end a blocked write. The first version limited an upload's duration by its size, which would also have cancelled slow uploads that were making progress on an overloaded server. The watchdog aborts only after a period without progress.

## Several servers

The first design gave each job a list of checkpoint directories, one per server, and would have needed the same for table data and results. Sharding a bucket by key hash inside the store needs no change in any caller, and put-if-absent still works because a key has one server. The price is that a listing asks every server, the list cannot change while the bucket has objects, and other engines cannot address the bucket.
