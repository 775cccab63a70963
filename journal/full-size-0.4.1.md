# Where the time goes at full size

All figures were measured on release 0.4.1 (`ae6045c9`), one run each.

**Question.** Earlier cluster runs had at most a quarter of the 36 million clicks per core of a 30 TB job, and fitted the page cache. Do barriers still dominate with the full amount?

**Answer.** No. The tails are 5% of the job, against 26 to 37% on [700 million clicks](time-table-0.4.1.md). The workers are busy, so each must get less to do.

## Set-up and limit

14.4 billion realistic clicks (1.9 TB, seed 9203) in 60,000 tasks per stage ran on 200 workers of 2 cores, 249 one-core MinIO stores and two coordinators.
The VMs tunnel their traffic on their own cores, and vary in speed. The output equalled the sampled reference, `13627369351,536288537,4823890761512,29985235147502393,1` with `--sample-interval 61`.

| Part of the limit | Seconds |
| --- | --- |
| The median worker's plain GETs of the input, timed on a quarter of the bytes | 63 |
| Its plain PUTs of the output, timed likewise | 60 |
| Task time per core of stages 8 to 13 | 19 |
| **The limit, from the unrounded parts** | **About 143** |
| **The job** | **281, or 1.97 times** |

## Time table

Times are seconds from the submit at which half, 90% and all of the workers had finished a stage. Percentages are of the workers' cores up to the 90%. No core waited for a disk.

| Stage | Start | Half | 90% | All | Engine % | Transfer % | Steal % | Idle %: peer; store; no batch | Median store busy % | Batch s: median; p99 | Output GB | Why the last tenth was last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 4, scan | 4.4 | 70.9 | 73.1 | 76.2 | 34 | 49 | 14 | 0; 3; 0 | 32 | 4.0; 10.1 | 637 | No difference; one batch outlasted the stage |
| 8, deduplication | 73.9 | 105.7 | 106.9 | 108.0 | 53 | 30 | 10 | 6; 0; 1 | 27 | 2.2; 8.3 | 100 | Unknown; they had fewer rows |
| 10, draw | 108.0 | 113.6 | 116.0 | 117.0 | 30 | 42 | 15 | 3; 2; 8 | 36 | 1.0; 2.9 | 75 | Twice the wait for peers. Checkpoints then took 2 s |
| 11, join | 119.0 | 125.0 | 126.0 | 126.6 | 45 | 31 | 11 | 8; 0; 4 | 27 | 1.0; 4.1 | 24 | 12% more CPU time per row |
| 12, last touch | 126.6 | 128.8 | 129.3 | 130.2 | 40 | 35 | 12 | 6; 1; 5 | 37 | 0.6; 1.9 | 19 | No difference |
| 13, credits | 130.2 | 136.9 | 137.8 | 138.8 | 45 | 32 | 12 | 8; 1; 3 | 25 | 1.3; 4.8 | 20 | No difference |
| 14, lookup and write | 138.8 | 272.8 | 274.4 | 280.5 | 53 | 29 | 11 | 1; 6; 0 | 63 | 9.5; 19.1 | 1,283 | 5% more CPU time per row |

The tails sum to 14 s, and the leader's machine was 15% busy. Transfers take 43% of the workers' busy time: they move 6.0 TB for 3.2 TB of input and output.

| All workers | Measured | Least possible |
| --- | --- | --- |
| Busy CPU s: machines; Lineal's processes; tasks | 86,800; 61,700; 43,400 | |
| TB from the stores | 2.58, of which the last stage 1.58 | 1.93 |
| TB to the stores | 1.55, of which checkpoints 0.26 | 1.28, plus 0.08 for the random stage |
| TB from shuffles | 1.16 | |
| TB received; sent | 3.4; 2.6 | 1.9; 1.3 |
| TB to local disks; from them | 1.95; 1.13 | |
| Peak GB on a worker's disk, whose input is 9.7 | 8.0 in the median, 17.1 at most | |

The largest items are the second read of the input, a first shuffle of 46 bytes per click, and the 2.45 billion hot rows that stages 10, 11 and 13 each carry.

## Other runs

| Cluster | Job | Wall s |
| --- | --- | --- |
| The same | 60 workers fall silent in six bursts and are replaced, and the leader is killed | 293 without a rollback, on warmer processes than the first job's |
| 10 workers of 4 cores, 30 stores | 1.5 billion clicks | 291, so the same throughput per core |
| | The same in 375 tasks per stage, with 3 workers lost | 294 |

So 40 cores can stand in for 400. The runs also found a job that [blocked its own commit](bounded-storage.md) and [output files on few servers](bugs/recovery/files-start-at-the-same-servers.md), which affected the 30 stores.
