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

## Open

The limiter removes load, and little time: a saturated store accepts as many requests either way. The job is slower than in 0.3.0, with 425 to 536 accepted reads of its input
in the first three runs instead of 388, and with throttled requests in its commit. Runs with more speculation had more reads, so the leader should not speculate while workers are throttled.
