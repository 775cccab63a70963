# The main job on 400 workers

## Questions

One machine cannot show the cost of 400 x 400 connections, of 98 stores with unequal speed, or of the slowest of 400 processors. Release 0.3.0 took 65 s there, 2.9 times its floor.

1. Where does the job wait now, with one wide shuffle, relays and adaptive store limits? Each machine samples its CPU time every second.
2. Do relays shorten the middle stages, should the wide shuffle use them too, and does `shuffle.prefetch=disk` stay within 1.1 times the default?
3. What do repeated losses, a loss of 30% and a leader kill cost, against the simulator's 1.23, 1.21 and 1.06?

A cluster of 20 workers runs first. It tests the scripts, and gives the throughput per worker to compare with.

## Method

One-core VMs whose traffic passes through tunnels on their own cores, 1.75 million realistic clicks per worker, MinIO stores of one core, and two coordinators. Every listed output equalled `AttributionReference`, and no run rolled back.
Each figure is one run. The hosts were oversubscribed: mean steal time was 8 to 20%, and a few workers had a quarter of a core. The accepted batches in the job log, with their times, explained more than the reports did.

## First series

Commit `7bae6e45`. Wall seconds:

| Run | 20 workers, 5 stores | 400 workers, 98 stores |
| --- | --- | --- |
| First job | 30.0 | 62.6 |
| Later jobs | 22.4, 21.1 | 54.3 |
| 60,000 tasks per stage | | 71.4 |
| `shuffle.relay_threshold=512k`, which includes the wide shuffle | | 43.9 |
| 5% fall silent in each sixth | 29.8 | 141.4; a second fault, 30% at second 125, hit its end |
| 30% at once; a leader kill | 31.0; 22.8 | Not run |
| Release 0.3.0, first and second job | 28.7, 23.8 | Not run |
| Plain GETs, PUTs and an exchange of 103 MB: median worker; slowest | | 7.1, 13.3, 1.5; 12.7, 17.9, 1.9 |

The floor of this cluster is about 32 s, against 23 s on the one that measured 0.3.0, so the two series do not compare. **The stores limit the last stage:** all were at 100% CPU for 13 of its 21 s, while workers were half idle.

## What it showed

| Observation | Cause | Change |
| --- | --- | --- |
| After a loss, most batches of the middle stages took 4.2 to 5.5 s for 0.1 s of CPU time | Each waited for a dead relay's timeout. A relay was bypassed only if it held a segment of that stage. **The timed simulator had predicted 1.23, because no relay fails in it** | The leader names suspected workers to all prefetches |
| All workers waited 9 s at the start of one job | The log writer deleted 14,000 entries after a snapshot. That time also postponed the next snapshot, by a factor of 50 | The deletion runs in the background |
| The last stage had a tail of 5 to 11 s with most workers idle | Its weights were only the exception rows, so a steal was priced like a shuffle's, at three times the work plus 1.2 s. An owner could start its largest range last | Weights include the scan; the largest range runs first |
| The draw took 3.2 to 4.2 s, and two more stages ran before it | The shared filter masked almost no exception row, and its 11 MB went to every worker | No filter on exception rows |
| After losses the last stage ran 4,400 to 4,900 batches in place of 2,100 | Each single task of a repair became a range, and so a batch and a file of 6 MB | Such ranges have no owner |
| One slow source held all readers of the wide shuffle for 6 s; each burst was noticed after 2 to 3 s; repairs went to cold workers | See [recovery](../docs/internals/recovery.md) | |

## Each change by itself

The coordinators alone were replaced, with the weights and without the filter. Half of the workers were new processes in the first of these runs.

| Seconds | Before: default; 512k | After: default; 512k; default |
| --- | --- | --- |
| Job | 54.3; 43.9 | 58.8; 51.9; 47.6 |
| Deduplication | 11.1; 5.1 | 7.3; 5.4; 7.5 |
| Draw | 3.8; 3.2 | 2.8; 2.3; 2.2 |
| Last stage | 23.6; 21.0 | 27.9; 26.5; 21.5 |
| From the median worker's last batch to the stage's end | Not recorded; 5.3 | Not recorded; not recorded; 4.7 |

**The new weights did not shorten the last stage here.** Workers stay busy longer (the tenth percentile ends at 16.1 s in place of 12.9), but the stores are the limit, and the last batches were first batches that had waited for a store for 20 s.
The filter's removal saves about 1 s of the draw.

With the bypass (`d2dd0f15`, whose start-up cache was empty by a bug, so that every process started cold), the first job took 86.6 s and the next one, under repeated losses, 107.3 s.
The job started 6 s late, so its bursts were at seconds -2 to 37. The four stages after the deduplication took 19 s in place of 49, without the waits of 4 s; no burst fell into them this time.
The deduplication took 45 s, because each repair of its input lasted about as long as the interval between bursts.

## Second series

**Question.** Do the bypass and the faster repairs bring repeated losses, a loss of 30% and a leader kill near 1.3, 1.35 and 1.1? A hundred workers are the fewest on which every small stage uses relays and 5% are several machines.

Commit `78cbfb11`, 100 workers, 25 stores, 175 million clicks of seed 9317 (`165610991,6517381,58668012053,22227470416956695,1`). Release 0.3.0 ran afterwards on the same machines, not alternately.

| Wall seconds | `78cbfb11` | 0.3.0 |
| --- | --- | --- |
| First, second and third job | 39.4, 30.3, 27.2 | 45.8, 47.0, 43.6 |
| 5% fall silent in each sixth of the third job's time | 46.3 | 68.7 |
| 30% fall silent at second 8 | 42.1 | Not run |
| The leader is killed in the last stage, after both loss runs had replaced workers | 37.3 | Not run |

| Observation | Cause | Change |
| --- | --- | --- |
| A loss at the last stage's start idled most workers for 9 s | Each stage had lost at most 16 segments, so 200 batches read their checkpoints directly, 3,437 times. One store saturated | The limit counts the readers too |
| A stage of 38 tasks took 2.5 s in place of 0.5 | New processes owned some of them | The faster workers own a stage that leaves slots free |

## Third series

**Question.** What do those two changes and the prefetch of a lookup's columns gain on the same 100 workers?

Commit `3ebb719c`, on other machines, some of them without AVX-512, so it compares with the second series only roughly.

| Run | Wall seconds | Over the third job |
| --- | --- | --- |
| First, second and third job | 40.6, 30.9, 28.6 | |
| The leader is killed in the last stage. The previous job's verification overlapped the start | 31.0 | 1.08 |
| 5% fall silent in each sixth | 43.4 | 1.52, against 1.70 before |
| 30% fall silent at second 8 | 37.9 | 1.33, against 1.55 before |

- **The prefetch ran, and did not shorten the last stage** (15.4 s against 13.8 before). The stores were 60 to 80% busy in the middle stages, but then took the 18 GB of output at 60 MB/s each for 11 s. Uploads alone limit that stage.
- Under repeated losses the last stage took 16.1 s, against 22.2. The remaining cost is spread: each burst adds 1 to 4 s to whichever stage it hits.
- The first job on new processes takes 1.4 times as long as the third.

## Fourth series

**Questions.** On 400 workers, which no smaller cluster can replace for these: should the wide shuffle use relays; what do 60,000 partitions, a prefetch to disk and repeated losses cost now; and how long does Spark take?
Eight workers rehearse the Spark scripts first. The same cluster then alternates with 0.3.0, and runs 1.5 billion clicks with and without losses.

**A first attempt was wasted (150 core-hours), because its coordinators had one core in place of four.** The leader's process got a third of that core beside the tunnels of 500 machines, and took 32 s to start the first scan.
It showed one bug: the first listing of a new bucket on 98 servers started 98 markings of all servers, about 48,000 requests, which starved the log writer until the standby took over. A process now marks a bucket once.

The second attempt had coordinators of four cores. All jobs had 60,000 tasks per stage. Each start of an engine ran 175 million clicks first, as a warm-up.

| In order | Workers | Warm-up s | Wall s | First scan; deduplication; last stage |
| --- | --- | --- | --- | --- |
| `110da6db`, 700 million clicks, `shuffle.relay_threshold=512k` | 400 | 28.4 | 49.6 | 9.1; 5.9; 21.6 |
| The same with the default | 400 | | 48.9 | 9.8; 5.4; 24.0 |
| 0.3.0 | 400 | 58.2 | 90.5 | 32.5; 17.3; 17.0 |
| `68a9136c` | 400 | 36.4 | 50.2 | 9.5; 8.4; 21.8 |
| The same, 1.5 billion clicks of seed 5113 (`1419522110,55862790,502369082863,190525281482013268,1`) | 399 | | 87.5 | 14.7; 13.5; 40.9 |
| The same; 5% fall silent in each sixth, 120 workers in all | 399 | | 116.0 | 18.3; 25.1; 47.6 |
| The same; 30% fall silent at second 25. The previous job's expiry overlapped the first 19 s | 399 | | 111.6 | 18.1; 34.3; 36.6 |
| 0.3.0, 700 million clicks | 397 to 399 | 59.9 | 80.7 | 21.0; 16.3; 16.3 |
| `68a9136c` | 397 | 34.1 | 46.5 | 10.4; 7.2; 18.6 |
| Plain GETs, PUTs and an exchange of 103 MB: median worker; slowest | 397 | | 8.7, 8.7, 2.9; 13.4, 12.2, 3.3 | |

- **Relays for the wide shuffle gain nothing** (one pair of runs), so the threshold stays at 64 KiB. My guess from the first series, 10 s, was the slow source and the filter.
- **Repeated losses cost 1.33 times,** against 1.52 on 100 workers and over 2 in the first series. Part of that is the longer job: a burst's fixed cost is a smaller share of 87 s. The run without faults was not clean either; it reported 236 slow sources.
- **The last stage is slower than 0.3.0's,** by 2 to 7 s. The likely cause is that it reads the wide columns that the first scan now skips, while the stores are its limit. The floor counts one pass over the input.
- Outside the two stages that use the stores, the job spends about 2 s before the scan, 13 to 16 s in five stages whose tasks need 1.9 s per worker, and 1 s after the last stage.
- **Spark has no figure.** Three more machines vanished during its warm-up, which had not ended after 270 s, and the budget did not cover the main job. The run with `shuffle.prefetch=disk` was stopped too early by mistake.

## Not answered

- Spark, a leader kill and a prefetch to disk on 400 workers. The scheduler's [last changes](burst-cost.md) came after this series.
- Whether the last stage could write columns while the stores idle in the middle stages. That is up to 15 s.

## Figures of earlier builds

The following runs had no start-up cache.

| Without stores, `checkpoint=never`; three alternating runs ([journal](owner-prefetch.md)) | Commit | Wall s | 0.2.0 s | Result | Target |
| --- | --- | --- | --- | --- | --- |
| Main job, 10 one-core workers with 5 million simple clicks each; three groups of VMs | `ee6f71d2` | 23.8 (21.8 to 28.5) | 22.0 (19.5 to 28.5) | 8% slower | |
| The same on 100 workers | `ee6f71d2` | 25.1 (24.4 to 25.7) | 32.7 (32.5 to 34.0) | Throughput per worker is 88% of the fastest group's; 67% with 0.2.0 | 85%: met |
| 42.5 GB in 60,000 partitions on 8 workers of 8 cores; 3.7 times the page cache, on disks of 3,000 IOPS and 125 MiB/s | `df3f6c46` | 84.3 (83.8 to 88.8) | 98.9 (98.0 to 103.5) | 1.04 times the disks' sequential time | 1.3 at 4 times the page cache |

When the workers were doubled in mid-job, each new one had a batch within 3.5 s (four trials; target 5 s).

| Main job on realistic data with stores, default settings ([journal](end-to-end.md)) | Commit | Wall s | Compared with | Target |
| --- | --- | --- | --- | --- |
| 40 one-core workers, 16 stores, 70 million clicks | `f60674f6`, `34f286cf` | 41.1 (37.9 to 44.4) | 2.4 times as fast as Spark 4.3 (98.8 and 98.9 s); 1.8 times the roofline of plain transfers | 4 times Spark: **missed** |
| The same, with 5% of the workers lost silently six times | The same | 56.3 (46.9 to 59.3) | 3.4 times as fast as Spark (189.2 and 193.6 s) | |
| 20 workers of 8 cores, 56 stores, 280 million clicks | `af8fd978` | 35.5 (35.4 to 35.5) | 1.25 times the roofline, or 1.67 if the exchange counts as free. 0.2.0 took 58.6 and 60.0 s, not alternating | 1.5 times the roofline: met |

Release 0.2.0, with stores, reached 27% of the throughput per worker on 782 (57.6 s for 2 billion simple clicks; one run at `6426c22`).
