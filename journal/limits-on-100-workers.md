# Partitions and mass losses on 100 workers

## Questions

Processes on one machine share its loopback and cores, so a partition there costs no connection timeouts through a tunnel, and a lost worker frees a core for the others. A hundred workers are the fewest that use relays.

1. Does the main job end within 2.5 times its failure-free time if two halves of the workers cannot reach each other, or a third cannot reach the stores, for the whole job?
2. Does it end within 1.6 times if 20% of the workers are lost and the leader is killed, in each of its stages? Earlier series scheduled faults by the clock, and missed stages. `cluster.sh stage-loss` waits for the stage.

## Runs

100 workers and 25 MinIO stores of one core, and two coordinators of four; 175 million realistic clicks of seed 6120, and 15,000 tasks per stage. The VMs' traffic passes through tunnels on their own cores.
All 46 outputs were verified, and no job rolled back. Each cell is one run. Lost workers fall silent and are replaced at once, and a job without a fault ran between two with one.

| Fault | `806c4dd8`, s | After the fixes, s | Over the median without a fault | Target |
| --- | --- | --- | --- | --- |
| None: median (range) | 24.0 (20.5 to 29.1) | 23.0 (21.2 to 26.8) | | |
| Two halves cannot reach each other | 57.0 | 35.0; the next job 30.4 | 1.52 | 2.5 |
| 33 workers cannot reach the 25 stores | 86.4 | 32.9; the next job 34.9 | 1.52 | 2.5 |
| 20% lost and the leader killed, in the scan | 32.7 | 31.2 | 1.36 | 1.6 |
| The same in the deduplication | 43.7 | 36.0 | 1.57 | 1.6 |
| In the draw | 39.8 | 36.1 | 1.57 | 1.6 |
| In the join | 34.7 | 34.2 | 1.49 | 1.6 |
| In the last touch | 34.4 | 30.7 | 1.33 | 1.6 |
| In the credits | 35.8 | 32.0 | 1.39 | 1.6 |
| In the last stage | 49.5 | 30.0 | 1.30 | 1.6 |

The fixes are the [probes](partitions.md#probes), [duplicates with the store](bugs/recovery/duplicates-go-to-workers-without-store.md) and those for [the last stage](bugs/recovery/failover-slows-the-last-stage.md), which were measured only together.
The rule for one-way cuts and the backoff of workers without the store came later, and ran only on one machine. The stages after the deduplication last about a second, so a fault that one of them triggered can have hit the next.

**The margin is small.** Over the fastest job without a fault, the two worst runs take 1.7 times as long. A loss costs 1.7 s until the takeover, 3.1 s in which the new leader waits for the lost workers to register,
and then their scans again if the deduplication's output had no copy yet. A shorter wait was not tried.

On one machine, three alternating runs of the main job (26 million clicks, seed 5311) show no cost of these changes and those for wrong estimates: at `9205d51a` 8.9 s with new workers and 6.2 s on a running cluster, against 9.6 and 6.9 s for 0.4.0. The ranges overlap.
At `051f6612`, with the changes to footers and fetch buffers (seed 5313), the medians were 8.1 and 6.3 s against 8.3 and 6.1 s.

## Simulated schedules

1,000,000 schedules passed on one build, `14fcff41`: 250,000 with partitions from seed 4,930,000,000, 400,000 with pools from 2,930,000,000, 200,000 from 930,000,000 and 150,000 from 32,000,000.
An earlier run of the first two ranges had found [one starvation](bugs/recovery/joining-worker-prolongs-a-wait.md).
