# Where the main job's time goes, from 0.4.0 to 0.4.1

## Release 0.4.0 on 400 workers

Commit `360b15c9`; 400 workers and 98 MinIO stores of one core, and two coordinators of four; 700 million realistic clicks, and 60,000 tasks per stage. The VMs' traffic passes through tunnels on their own cores.
A model tester measured 45.2, 44.4 and 45.0 s after a first job of 65.5 s, and verified each output.

**The limit is 22 s, so the job took 2.05 times the limit.** The limit is the sum of three times of the median worker: plain GETs of the input (7.6 s), plain PUTs of the output's size (12.7 s), and the tasks of the middle stages (1.7 s).
It assumes a free exchange and an even load.

The table is the run of 45.0 s. Times count from the submit, and a worker has finished a stage once its last batch of it is accepted. Percentages are of the workers' cores until 90% have finished; no time was spent waiting for disks.

| Stage | Start s | Half | 90% | Last | Engine % | Transfer % | Steal % | Idle in a batch % | Idle without one % | Stores busy % | Batch s: median; p99 | The last tenth against the median worker |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1, sample | 0.4 | 0.7 | 1.1 | 2.1 | 22 | 16 | 7 | 32 | 23 | 53 | | A wait of 0.8 s against 0.2 |
| 3, scan | 2.2 | 8.2 | 10.2 | 11.1 | 26 | 31 | 13 | 2 | 27 | 55 | 0.7; 4.1 | Unexplained |
| 8, deduplication | 10.6 | 14.2 | 15.2 | 15.8 | 39 | 35 | 14 | 0 | 12 | 52 | 0.9; 2.6 | Unexplained |
| 10, draw | 15.8 | 17.1 | 17.6 | 18.9 | 30 | 30 | 10 | 0 | 31 | 70 | 0.6; 1.4 | 1.07 times the CPU time per row |
| 11, join | 18.9 | 19.7 | 20.3 | 21.1 | 32 | 34 | 12 | 0 | 22 | 53 | 0.6; 1.5 | 1.75 times the rows |
| 12, last touch | 21.1 | 21.5 | 21.8 | 22.2 | 26 | 35 | 9 | 0 | 29 | 62 | 0.3; 0.9 | 1.19 times the CPU time per row |
| 13, credits | 22.2 | 22.9 | 23.3 | 24.3 | 30 | 29 | 10 | 0 | 31 | 53 | 0.5; 1.0 | 3 times the rows |
| 14, lookup and write | 24.3 | 39.5 | 40.9 | 44.4 | 30 | 27 | 11 | 20 | 12 | 80 | 3.1; 12.1 | Unexplained |

"Engine" is the user time of the worker's process, and "transfer" all other busy time. The processes used 5,522 CPU s, and their tasks 2,422.

## Questions for 100 workers

One machine has neither tunnels nor one core per process, so it cannot answer these:

1. What uses the 3,100 CPU s outside the tasks? A tenth of the workers run a profiler.
2. Whom does an idle worker wait for, and why are the last workers of stages 3, 8 and 14 last? Each worker logs its batches, and a trial build also its requests and commands.
3. How evenly are the stores loaded?
4. What does each group of changes gain there?

## Question for 400 workers

On 100 workers an idle core seldom lacked a batch, against 27% of the scan's time on 400, and the middle stages took 3.2 s against 8.5. What grows with the number of workers: the leader, the requests or the slowest machine? One traced series, with a profile of the leader.

A second series follows the first group of changes. On 100 workers the stores now limit the job; which stage is furthest from that on 400, and do rarer steals or relays for the wide shuffle help there?

## Questions for 20 and 100 workers

1. Does the gain hold when a worker's input and shuffle exceed its page cache, also on a disk of 125 MiB/s? This machine has too much memory for that.
2. Does a loss cost more than in 0.4.0, now that the deduplication's output has no prefetched copy? A hundred workers are the fewest that use relays and lose several machines at once.

## Questions for the last series on 400 workers

How does the reviewed build compare with 0.4.0 and with plain transfers, on the same machines and a new seed? Do the keepalives of idle shuffle connections gain anything? They matter only above 256 of these machines.
