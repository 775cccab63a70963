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

## Not answered

- Whether the wide shuffle should use relays on 400 workers. Its consumer took 5.1 and 5.4 s with them, and 7.3 to 11.3 s without; but two of those runs waited for one slow source, which is now charged its whole delay.
- `shuffle.prefetch=disk`, Spark, and 0.3.0 on the same 400 machines. No change after `d2dd0f15` has run on more than 100 workers.
