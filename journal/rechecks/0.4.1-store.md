# Recheck of the S3 client, the uploads and the input cache

A model reviewer, who wrote none of these changes, read them and tried to break them. No run had wrong or missing rows.

## What ran

`benchmarks/scale/sharded_faults.py` ran the main job on 3 million clicks of seed 5519, with four one-core workers and three MinIO servers for the input, the checkpoints and the output. DuckDB verified every finished job.

| Run | Result |
| --- | --- |
| Three workers killed in the scan, the draw, the join or the last stage; the leader killed in the draw, the join or the last stage; a server or a worker stopped for 20 s; combinations. Up to 20 checkpoint objects per job had their second name | Verified, without a rollback. No checkpoint, worker file or unused data file remained |
| A moved checkpoint deleted, and then three workers killed | Verified and clean: after a recomputation, or for the draw's checkpoint, in two runs, after one rollback |
| Over HTTPS: no fault, a failover with kills, a stopped server, and 215 cache files deleted, truncated or overwritten | Verified |
| Over HTTPS: a cancellation in the draw, in the last stage, or with a stopped server | No file, checkpoint or prefetch thread remained |
| Over HTTPS: nine input files replaced during the scan, or after the draw | `INPUT_CHANGED` |
| All processes of 0.4.0 replaced by the new build after the draw | Verified, without a rollback |
| Three workers killed in the join, twice, and in the last stage; one run each on a loaded machine | 14.1, 15.8 and 14.8 s, against 23.0, 23.3 and 25.0 s for 0.4.0 |
| 287 comparisons of `PathStyleClient` with the SDK on MinIO, over HTTP and HTTPS: 53 unusual keys and prefixes, conditional writes, listings of 2,100 keys, `AES256` and `aws:kms`, wrong credentials and a certificate for another name | Equal results and error codes |

## Finds

| Find | Fix and test |
| --- | --- |
| A bucket that `LINEAL_S3_ENDPOINTS` maps to `https://s3.amazonaws.com` lost the SDK's search for its region, so only `us-east-1` could work. Found by reading | It keeps the SDK. `S3ClientsTest` |
| Errors were parsed with patterns. Messages kept `&#34;`, and a `NoSuchKey` nested in a gateway's 404 page counted as a missing object | Errors and listings share `XmlElement`. `ListedResponseTest` |
| A failure without a message was reported as `failed: null` | It names its class. `S3RetrierTest` |

## Judgments

- **The second client stays.** It is about 400 lines, and keeps the SDK's signer and types, the connection pool, the retries and the gateway checks. The same tests run on both. Its risk is that a request field which it does not copy is dropped silently.
- **Changed assertions.** `InputCacheTest` and `LookupPrefetcherTest` lost those for the removed limit of a quarter of the heap, and for a start only after the scan. The others in `storage` are as strict as before.
- **A moved checkpoint needs both servers,** because a reader asks the first one first. A stopped first server so delays a read of an object that it does not have. In 0.4.0 it would have had the object.

Not tested: Amazon S3 and other servers than MinIO, the renewal of credentials on a real server, a disk that really fills, and the CPU time of HTTPS.
