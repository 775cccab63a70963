# Owners and prefetch

[One exchange for all sizes](one-exchange.md) later replaced the limit of a quarter of the heaps and the relay groups.

## Problem

At 100 one-core workers, throughput per worker was 67% of that at 10 ([scale-out](shuffle-scale-out.md)). Nothing moved before a seal, and then every
batch asked every worker. CPU samples of all 100 VMs showed the cost: in each reading stage the cores saturated in the kernel, and then up to a third of them idled
while the first batches waited for the slowest source. The random stage's output crossed the network twice, once for each consumer.

## Design

| Choice | Rejected | Reason |
| --- | --- | --- |
| Prefetch only what fits in a quarter of the heaps | Regrouping on disk, not built | It doubles the disk traffic, and the ordered sweep already reads large blocks (see the last table) |
| Softly referenced heap blocks | A file in the page cache, not built | Write-back would compete with the segments. The collector frees soft references before any batch runs out of memory |
| A batch copies its pages out of the cache | Decoding in place, not built | A reader would pin the whole cache. The copy, its projection and a second checksum took 1.2 of 153 CPU s on one machine |
| A batch that lacks segments waits for the whole range of them | It fetches its own part | A first batch is half of the range, which would move twice |
| The prefetch reports and repeats nothing | Its own recovery | A batch finds the same failure, and already handles it |
| Co-partitioning is detected from partition sizes | A flag in the plan | The stored plan format stays the same |

The first dispatcher searched all workers for an owner with a free slot at every event. The simulation of 10,000 workers then did not end in 10 minutes. Now only workers
whose load has changed are candidates, and one pass, at most every N/20 ms, matches all idle workers with the owners that would finish last.

## Measurements

The main job from `print-generated-job.sh` with 5 million simple clicks per worker, `checkpoint=never` and no start-up cache, on one-core VMs. Other clusters
used the same hosts meanwhile. Every result equalled `AttributionReference`. The builds alternated in warm processes with heaps of 1,600 MiB; "pull" is the same
processes with `shuffle.prefetch=never`. The 10-worker runs used three groups of the same VMs. The build is ee6f71d2, before its last rebase.

| Workers | Prefetch s | Pull s | 0.2.0 s |
| --- | --- | --- | --- |
| 100 | 25.1, 25.7, 24.4 | 30.2, 29.3, 28.6 | 32.5, 34.0, 32.7 |
| 10, first group | 22.3, 21.8, 22.0 | 21.8, 22.4, 20.9 | 23.1, 21.2, 19.5 |
| 10, second group | 28.5, 25.5, 26.8 | 26.7, 25.3, 25.3 | 28.5, 24.8, 21.4 |
| 10, third group | 23.8, 23.3, 25.8 | 25.1, 24.9, 22.9 | 23.6, 21.7, 22.0 |
| Throughput per worker at 100, by medians | 95% | 85% | 67% |
| The same against the fastest 10-worker median, 22.0 s | 88% | 75% | 67% |

**Prefetch gains 14% at 100 workers and nothing at 10.** There a request is large anyway, and the core pays the same for a byte whenever it moves. This build is 8% slower than 0.2.0
at 10 workers, which flatters the 95%; so does the coordinators' machine, which the three groups shared. The 88% is the safer figure.

### When to fetch

**The wrong guess was that earlier is better.** The first version (370d395b) asked a source as soon as it had 512 KiB. It took 31.2 and 30.9 s, against 31.8 and 32.8 s for pull.
The cores were 88% busy, but each source was asked about four times, and the stage's last batches took twice their CPU time while their workers fetched and served.
These variants were single runs in one set of processes, whose CPU time fell from 1,595 to 1,289 s as compilation settled. So only neighbors compare:

| Run | Variant | End of the last large stage, s |
| --- | --- | --- |
| 3 | No requests during a worker's last batches | 29.2 |
| 4 | Requests at any time | 28.7 |
| 5 | Requests only while a slot is free | 25.9 |
| 6 | As 3, with half as many batches | 25.7 |
| 7 | As 4, from 1.5 MB | 27.5 |
| 8 | As 3 | 24.6 |
| 9, 10 | As 5, with stealing at 5 and at 2 times the owner's cost | 24.2, 23.1 |
| 11 | As 9, with half as many batches | 23.4 |
| 12, 13 | As 9, with 4 and with 64 requests at a time in place of 16 | 23.9, 24.3 |

Fetching only when idle was at least as good as any other variant, but would lose the overlap where links or stores are the limit. So a computing worker asks from 4 MiB, and one
that waits for the store from 512 KiB. Those two sizes are reasoned, not measured on such links.

### Stage tails

A trace of all batches showed that most stages ended with stolen ones, which took 5 to 10 times their CPU time: they need every source, while the slowest sources
serve the next prefetch. The estimate of a steal rose from twice the owner's time and 1 ms per source to three times and 3 ms. Its gain is within the noise. Stealing
from the owner's cache was not built, because sending a megabyte costs these VMs as much as processing it. Measured speeds ranged from 0.6 to 1.45, and 5 to 13% of a stage was stolen.

The final stage of one task took 1.7 s in most runs and 0.3 s in the others, depending on whether its worker had ever loaded the Parquet writer. It now runs on the fastest idle worker,
and took 0.2 to 0.4 s in the three runs above; pull has the same change. What remains is the scan's tail: a task takes 2 s, and the median worker finishes 3 s before the last.

### Doubling the workers

| Workers | Joined during | Most seconds from a worker's registration to its first batch |
| --- | --- | --- |
| 50 to 100 | The scan | Under 0.1 |
| 50 to 100 | The scan's last batches, when no task was pending | 3.5 |
| 35 to 70 | The start of the scan | 0.9 |
| 35 to 70 | The last join, which had owners | 0.6 |

### One machine

Under load from other work, on 4 cores, alternating. 26 million realistic clicks on 2 x 2 cores took 130, 130 and 130 CPU s with prefetch, and 119, 132 and 131 without.
100 million simple clicks on 4 x 1 cores took 155 and 162. A single worker has no owners.

## Two-level routing

`shuffle.relay_threshold` (7153300b) makes groups of sqrt(N) owners fetch for each other, so that a worker asks about 2 x sqrt(N) peers and receives each byte twice. On 100 workers, with 128k,
it covered the three narrow shuffles. Alternating runs took 30.1, 24.0 and 23.5 s with it, and 26.5, 27.5 and 24.5 s without; the first pair was not warm, and one more run with it lost a VM, rolled back
and was correct. That shows no more than that it works. At 1,000 workers it should save about 1.4 s of requests per narrow shuffle. It is off until it is measured there.

## Beyond the page cache

One-core VMs were bound by their cores, so the query of [experiment 1](shuffle-scale-out.md) ran on 8 workers of 8 cores: 640 million rows, 42.5 GB in 60,000 partitions, heaps of 4 GiB,
and disks capped at 3,000 operations and 125 MiB per second. Files in memory were sized to leave 1,350 MiB for the page cache, so a worker's data was about 3.7 times that. Writing and reading it
sequentially takes 81 s. The shuffle exceeds the heaps' quarter, so it has no owners. The checksums equalled one computed with NumPy.

| Build | Job s | Reading stage s | Over the sequential time |
| --- | --- | --- | --- |
| 0.2.0, alternating with the last row | 103.5, 98.9, 98.0 | 60.5, 59.6, 57.0 | 1.21 to 1.28 |
| Before `ReadRate`, one run | 175.3 | 131.2 | 2.16 |
| With it (df3f6c46) | 88.8, 83.8, 84.3 | 43.2, 43.1, 43.2 | 1.03 to 1.10 |

**The break-even rule took saturated disks for faulty ones.** When all sources are equally loaded, the requests queue at whichever is slightly the slowest, and it gets all the blame.
The leader recomputed such workers' segments on the other disks, including finished tasks of the reading stage, whose input had left the page cache. A source is now not charged while its
consumer reads at least half as fast as the producer wrote, and at least 40 MB/s per worker. The second bound is a guess: it keeps a CPU-bound producer from hiding a slow link. The three runs then
bypassed no worker, but still duplicated 4 to 7% of the reading batches. A truly slow source still has the running consumer's own small segments recomputed, which gains nothing.

## Checks

| Check | Result |
| --- | --- |
| 20,000 simulated schedules, half of their jobs prefetching everything | None failed; 1,386 read a prefetched segment that was no longer listed |
| 5,000 with the segment list sent before its records are durable | 2,279 failed |
| 5,000 with a prefetched segment used for a part of its tasks | 17 failed. At first none did, because the model skipped a task that it had already read |
| `bin/fault-test --seed 31 --jobs 150`; half of the jobs prefetch, an eighth through relays | 86 faults, 0 violations |

The simulator does not model relays or memory.
