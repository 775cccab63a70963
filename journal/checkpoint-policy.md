# What to checkpoint, and where

A rollback alone cannot finish a job that loses a worker every 30 s, but copies cost bandwidth. The timed simulator ran
30 TB on 400 workers. Cells are simulated medians over the time without faults or checkpoints, at 240 and 1,250 MB/s per
worker; "miss" means that the job did not finish.

| Policy | No fault | 5% at once | 5% spread | 3% per hour |
| --- | --- | --- | --- | --- |
| Never | 1.00, 1.00 | miss, 1.15 | miss, miss | miss, 1.52 |
| Random stage, store | 1.18, 1.13 | 1.27, 1.16 | miss, 1.68 | 1.27, 1.16 |
| All stages, store | 1.21, 1.33 | 1.24, 1.36 | 1.24, 1.38 | 1.22, 1.34 |
| All stages, peers | 1.42, 1.27 | 2.36, 1.33 | 2.71, 2.18 | 1.95, 1.34 |
| `auto` | 1.21, 1.13 | 1.23, 1.34 | 1.24, 1.39 | 1.22, 1.18 |

No fixed policy wins every column, so `auto` has two tiers: the nondeterministic stages from 0.1 expected losses, and all
stages from 2. Peers lose in the simulator, but cost far less than a slow store on [real machines](cluster-scale.md), so
they remain as `checkpoint.target=peer`.
