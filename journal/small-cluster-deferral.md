# Deferred columns on the small cluster

## Questions

One machine cannot answer these, because its shuffles fit the page cache and cross no network:

1. Does the `ROW_NUMBER` spelling of the main job finish on 1.5 billion clicks and ten 4-core workers, where release 0.4.1 filled the disks in its first stage? The target is 1.4 times the original's time and 1.6 times its shuffle bytes.
2. Is the original as fast as in release 0.4.1 at that size, with the new planner, the pilot and the earlier freeing of checkpoints?

The smallest cluster with the user's data per core has ten workers of 4 cores, 29 stores of one core and a coordinator.

## Results

1.5 billion realistic clicks (208 GB, seed 5113), default settings, one run each. Both outputs equalled `AttributionReference`. The build was an early one of deferred columns, with the pilot and the bounded checkpoints.
The workers had only generated the input before the first run, so the second had warmer processes. The machines' traffic passes through tunnels on their own cores, and their speed varies between clusters.

| Spelling | Wall s | Task CPU s | Shuffles written, GB | Random stage, GB | Workers received; sent, GB |
| --- | --- | --- | --- | --- | --- |
| `ROW_NUMBER` | 250.6 | 4,125 | 109.7 | 6.9 | 392; 355 |
| `DISTINCT`, the original | 207.6 | 3,745 | 95.1 | 6.9 | 320; 356 |
| Ratio | 1.21 | 1.10 | 1.15 | 1 | |

**The first question is answered.** The second is not: the input had been generated by the new build, whose transaction records release 0.4.1 refuses. Generate with the older release to compare two.
Release 0.4.1 took 291 s on another cluster of this size, with 30 stores and so with its unbalanced output files; that is no comparison.

## Time table of the original

Percentages are of the workers' cores until 90% had finished. Disk waits were at most 2%. The limit was not measured on these machines.

| Stage | Start s | Half | 90% | Last | Engine % | Transfer % | Steal % | Idle %: peer; store; no batch | Median store busy % | Batch s: median; p99 | Output GB | The last worker |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 4, scan | 2.3 | 45.0 | 45.5 | 45.5 | 44 | 36 | 8 | 0; 10; 0 | 38 | 1.3; 13.8 | 70.4 | Like the median |
| 8, deduplication | 45.5 | 82.7 | 82.9 | 83.1 | 33 | 46 | 11 | 9; 0; 0 | 35 | 2.4; 6.2 | 9.2 | Like the median |
| 10, draw | 83.1 | 90.5 | 91.0 | 91.3 | 23 | 36 | 7 | 23; 0; 11 | 50 | 0.2; 1.9 | 6.9 | 1.13 times the rows |
| 11, join | 91.7 | 95.7 | 95.8 | 95.9 | 52 | 30 | 9 | 9; 0; 1 | 42 | 0.4; 2.1 | 2.4 | Waited longer for peers |
| 12, last touch | 95.9 | 97.5 | 97.9 | 98.0 | 31 | 38 | 8 | 13; 1; 9 | 48 | 0.3; 1.8 | 2.0 | Three times the CPU time per row |
| 13, credits | 98.0 | 102.6 | 102.8 | 102.8 | 49 | 31 | 9 | 10; 0; 1 | 37 | 0.4; 2.4 | 1.8 | Like the median |
| 14, lookup and write | 102.8 | 205.5 | 206.1 | 207.2 | 59 | 24 | 7 | 0; 10; 0 | 61 | 7.2; 12.4 | 133.1 | Like the median |

The tails add up to 2.7 s. The key exchange, stages 4 and 8, takes 81 s and is mostly transfers, so fewer bytes per click is the next step. The last stage takes half of the job.

`ROW_NUMBER` adds a scan of the keys and their selection before the same plan: 26.6 s, 14.2 s and 33.6 GB. The exchange that follows is then smaller, at 53.6 GB. No tie needed a lookup.
