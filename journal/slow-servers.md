# A slow server gets no second execution

## Problem

On 400 workers and 98 one-core MinIO servers, one server used two to three times the median's CPU time in each scan, and the cluster idled for up to half of the stage.
It was another server each time, and each scan started 103 to 161 alternatives.

## Cause

The leader ignores the slowest tenth of the workers when it computes the typical delay, because those may be faulty. One server of 98 blocks far fewer than a tenth.
Its readers therefore count as stragglers, and their alternatives read the same objects from the same server. That delays its other readers, which then get alternatives too.
A cancelled batch also kept its running requests, up to 24 MiB for each open file.

`benchmarks/scale/slow_server.py` reproduces the repeated bytes with 12 one-core workers and 9 servers of 40 MB/s, of which one has 10 MB/s.
It does not show why a server first fell behind on the VMs; their processors differed by a factor of 2, and lost 8% to their hosts. The change has not run there.

| Build | Scan, s | Bytes sent per byte stored, on the slow server | Alternatives |
| --- | --- | --- | --- |
| Before | 18.2, 19.8, 15.3, 19.9 | 1.38 to 1.64 | 3 to 6 |
| After | 13.3, 14.5, 11.6, 12.3 | 1.02 to 1.10 | 1 |

The slow server needs 12.5 s for its files in the first two scans of each row, and 11.2 s in the others. All processes shared 4 cores of a loaded machine, and every result was checked. The probes and the cancellation of reads were not timed separately.

## Options

The difficulty is that a worker with a slow link reports the same waits, and does need an alternative. Only the last option was built.

| Option | Verdict |
| --- | --- |
| No alternative for a batch that waits for the store | One slow link would hold up the stage |
| Compare the rates of the workers that now read from the server | Amazon S3 is one server. At a stage's end only the slow links still read from it, and confirm each other |
| Compare with all earlier rates from the server | A server that has just become slow looks healthy until a tenth of its readers are blocked |
| **One duplicate per server as a probe, cancelled if it is blocked too** | It needs no rates, and costs a saturated server one more reader for 1.5 s. A slow link's batch is duplicated at first, not divided |

## Not built

- **A limit on the concurrent requests to a slow server.** The scan is within 4 to 16% of the floor without one, since a server that shares its bandwidth loses nothing to concurrency. A real server
  that collapses under many connections would need it. Latency alone cannot drive such a limit, because a path with a fixed rate per connection needs more requests, not fewer.
- **An order by server.** Files rotate over the servers or are hashed, so the first wave already reaches all of them, and blocked workers keep the slowest one busy.

## Order

With 6,400 slots, the last and smallest batches of a scan in key order all fall into one range of keys: about 25,000 GETs per second (calculated), where S3 promises 5,500.
A long scan therefore advances through up to 32 stripes. Only the order is tested; no run had limits per prefix.

Tasks have equal byte ranges, but one of them reads all of a compressed text file. The leader now weighs those tasks by their files, so the largest start first.
A scan of 24 gzip JSON files and a last one of eight times their size took 4.1 and 3.0 s on four slots, against 4.6 and 4.4 s, on a loaded machine.
A lookup's tasks were already weighed by their shuffle input. A Parquet scan's are not, because the leader does not know the pages.
