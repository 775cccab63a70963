# Request limits under throttling

## Problem

Each request backed off alone, from 10 ms. A store that answered `SlowDown` therefore got several times its capacity, and refused 62% of the requests.

## Change

`RateLimiter` paces the reads, and the writes, of each server and directory, once more than one recent request in nine is refused. An accepted request adds 0.125 requests per second,
and a refused one subtracts 1. Halving the rate at each refusal was rejected without a run: 5% of unrelated refusals would hold it at a few requests per second.

`benchmarks/scale/throttling.py`: the main job on 4 million realistic clicks and two workers, with 10 reads and 6 writes per second and bucket. All outputs were verified.
The 4 cores were shared with other work.

| Build | Seconds | Requests | Refused |
| --- | --- | --- | --- |
| 0.3.0 | 62.8 | 2,687 | 62% |
| `3442009e`, which has transactions but no limiter | 86.6, 78.6 | 4,124; 3,893 | 64%, 64% |
| With the limiter | 78.5, 81.0, 75.6, 85.0 | 1,439 to 1,677 | 12 to 14% |

## Fewer requests

The limiter removed load, but no time: a saturated store accepts as many requests either way. The job needed more accepted requests than in 0.3.0.

**Wrong guess: speculation caused them.** With [no alternatives for throttled batches](slow-servers.md), the job still took 98 s against 65 s for 0.3.0, with 474 accepted reads of its input.
A log of the requests showed the cause. A batch of 13 MB sends about eight requests, for a footer and for each column's part of a row group, and a writing batch adds a file and a manifest, which the commit reads.
Shrinking batches balance the slots, which gains nothing where requests are the bottleneck.

So for 30 s after a throttled wait, a job's batches that read or write tables keep the size of one wave. A paced request also no longer backs off, since its permit would go unused. The two were not timed separately.

| Build, in alternating runs on a loaded machine | Seconds | Requests | Refused | Accepted reads of the input |
| --- | --- | --- | --- | --- |
| 0.3.0 | 72.7, 70.1 | 3,301; 3,189 | 63%, 64% | 498, 442 |
| With both changes | 55.1, 55.2 | 960; 971 | 14%, 15% | 294, 293 |

The scan went from 41 batches and 38 s to 8 and 18 s, and the last stage from 40 batches and 17 s to 8 and 9 s.

## Open

The first stage starts before any worker has been throttled, so it keeps its small batches: the sample takes 12 s.
