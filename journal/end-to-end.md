# End to end on VMs: Spark and the roofline

## Problem

Spark had never run on the same cluster, no run had workers of several cores, and no realistic job had a roofline. The targets were 4 times Spark's speed on 40 VMs, and
1.5 times the roofline on 20 workers of 8 cores. [Benchmarking](../docs/internals/benchmarks.md#against-spark-and-the-roofline) has the commands.

The VMs have 4 GiB per core. Their processors differ by up to a factor of 2, their traffic passes through tunnels on their own cores, and other clusters shared the hosts.
Each store is a one-core MinIO. Lineal had default settings and no start-up cache. Every output equalled `AttributionReference`, except where noted.

## Spark

| Question | Choice | Rejected, without being built |
| --- | --- | --- |
| How does Spark address a bucket that is sharded by key? | A Hadoop file system over Lineal's S3 client, with vectored reads | S3A has one endpoint per bucket name. A proxy would add a hop for one engine |
| How does it commit? | Unique file names that rotate over the servers, and one manifest | Renames copy every byte |
| How is a worker lost silently? | `supervise.py` duplicates its sockets, kills it, and starts an empty worker on the next port | A stopped JVM keeps the memory that its replacement needs |

The lost worker's kernel still acknowledges packets, as for a stopped process. Both engines declare a loss after 10 s. Decommissioning does not apply, since there is no notice.

Tuning began from the settings of `run-peer.sh`, with two task slots per core so that downloads overlap computation, and speculation. Single runs, after a warm-up job:

| Shuffle codec | Partitions | Other | Full-size job of the application | Job s | Bytes per wide shuffle |
| --- | --- | --- | --- | --- | --- |
| LZ4 | 320 | | First | 109.3 | 16.0 GB |
| LZ4 | 160 | | Second | 92.0 | 16.0 GB |
| zstd | 160 | NULL visitors salted | First | 101.0 | 10.8 GB |
| zstd | 240 | The same, and splits of 64 MiB; kept | Second | 90.8 | 10.8 GB |

Warm-up explains as much as any setting. Other slot counts, Comet and push-based shuffle were not tried. Spark's cores idle for about a quarter of the job, at the ends of stages.

## 40 workers of one core, 16 stores, 70 million clicks

The input has 9.0 GB and the output 8.1 GB. Two engines do not fit in a VM, so each block starts new processes, runs a job of 14 million clicks, then the measured job, then the job with losses.
The losses take two workers six times: over 92 s for Spark and over 33 s for Lineal, which are their times in fully warm processes.

| Order | Engine | Job s | With losses s | Scan s | Last stage s |
| --- | --- | --- | --- | --- | --- |
| 1 | Spark | 98.8 | 189.2 | | |
| 2 | Lineal f60674f6 | 41.1 | 59.3 | 15.9 | 12.0 |
| 3 | Spark | 98.9 | 193.6 | | |
| 4 | Lineal 34f286cf | 44.4 | 46.9; it started 4 s late, just after the first loss | 19.3 | 11.3 |
| 5 | Lineal 34f286cf | 37.9 | 56.3 | 15.5 | 10.1 |
| 6 | Lineal 0.2.0 | 54.2; its verification was interrupted | Not run | 14.6 | 16.4 |

**Lineal is 2.4 times as fast as Spark, and 3.4 times with losses; the target of 4 is missed.** Losses cost Lineal 1.37 times and Spark 1.94 times. Lineal had no rollback.
Spark has two alternating runs, not three. An earlier one, whose losses began 57 s into the job, took 224.6 s. In fully warm processes, at other times, Lineal took
[29.9 to 33.9 s](store-traffic.md) and Spark 90.8 s, which is 2.7 to 3.0 times.

| Roofline, from the slowest worker | GETs | Exchange of 130 MB | Middle tasks | PUTs | Sum | Lineal over it |
| --- | --- | --- | --- | --- | --- | --- |
| Seconds | 10.2 | 2.2 | 2.5 | 8.4 | 23.2 | 1.64 to 1.91 |

- **On these stores 4 times Spark is 24.7 s, or 1.06 times the roofline.** Lineal's tasks use 310 CPU s and Spark's 1,400, a factor of 4.5; the stores hide the rest.
- **The scan is the largest gap: 16 to 19 s against 10 s.** The slowest server was saturated for 14 s in a job and for 7.5 s under plain GETs, while 13 of 16 were half idle.
  The likely causes are ranged requests and duplicated batches. One GET per file, where nearly all columns are selected, was not built.
- **The input's placement matters.** a73d6b4e, before the input cache, the digest and prefetch, took 43.5 s at the same point of warm-up, with a scan of 10.0 s and a last stage of 19.7 s. But it read a table with equal shares per
  server. After a store was lost, the table was generated again with uploads that prefer idle servers, which gave shares of 302 to 741 MB. So the new code's gain of 8 s in the last stage
  is mostly lost in the scan, and these runs do not separate the placement from the code. Plain GETs took no longer on the second table (11.5 s on the first).

## 20 workers of 8 cores, 56 stores, 280 million clicks

The input has 36.0 GB and the output 32.2 GB. The versions did not alternate.

| Build | Warm-up job s | Later jobs s | Process CPU s | Scan s | Middle stages s | Last stage s |
| --- | --- | --- | --- | --- | --- | --- |
| af8fd978 | 46.3 | 35.4, 35.5, 35.5 | 1,431 to 1,537 | 13.8 to 17.1 | 5.2 to 6.9 | 12.2 to 13.8 |
| The same, `join.shared_filter=never` | | 35.3 | 1,423 | 14.2 | 7.4 | 12.8 |
| 0.2.0 | 67.3 | 58.6, 60.0 | 4,700 to 4,774 | 16.3 to 16.5 | 23.3 to 23.8 | 17.9 to 18.8 |

| Roofline, seconds | GETs | Exchange of 1,085 MB | Middle tasks | PUTs | Sum | Lineal over it |
| --- | --- | --- | --- | --- | --- | --- |
| The slowest worker | 15.1 | 7.3 | 1.9 | 10.1 | 34.4 | 1.03 |
| Without one slow VM, whose share an engine can move | 11.2 | 7.3 | 1.9 | 8.1 | 28.4 | **1.25** |
| The same if the exchange were free | 11.2 | | 1.9 | 8.1 | 21.2 | 1.67 |

**The target of 1.5 is met, on one measurement of the transfers,** and the job is 1.7 times as fast as 0.2.0. The exchange is not a strict floor: Lineal's middle stages are faster than it, because prefetch overlaps the scan and serves
two consumers from one transfer. The shared filter saved 9 of 31 GB of shuffle reads and about 1.5 s of the middle stages, which is within the scan's noise.

## Not run

1,000 VMs. `cluster.sh` takes any list of hosts, but has driven at most 77. Before such a run, allow for these:

- A start time must be chosen after the command has reached all machines. One command here arrived 80 s late, and its losses hit the preceding job.
- `store_transfers.py` lists every store from every worker, so `transfers` needs a start time far enough ahead.
- `shuffle.relay_threshold=128k` is a job setting, so [two-level routing](owner-prefetch.md#two-level-routing) can alternate in one series.
