# Pools

## Problem

Each job had an equal share of the slots. Beside 50 clients that send small joins without a pause, the main job took 8.1 times as long on 8 slots. One client's p99 beside
the main job was 12 times its idle p99, because its batches waited in the workers' queues behind long ones.

## Design

| Question | Options | Choice |
| --- | --- | --- |
| Where a pool's definition lives | In the scheduler's configuration; in a log record of its own; with each job | With each job. A standby with another configuration then schedules alike, the scheduler needs no new input, and the simulator only has to label its jobs |
| What a small job is | Below a fixed size; by time used so far; relative to the largest running job | Relative, at an eighth. A fixed size is wrong for either a laptop or 30 TB. Time alone treats a new nightly job as small. The larger of estimate and CPU time covers an underestimated job |
| An unknown pool | Create it, as Spark does; refuse | Refuse. A misspelling would otherwise escape the default pool's timeout and gain a share |
| Preemption | Cancel batches; wait for them | Wait. Batches last at most about 20 s, and short stages run beside the slots |
| How clients select it | A field of the request; a setting | A setting, which every client already carries |

These were decided by reasoning, and only the chosen ones were measured.

## What failed

- **Stopping all queueing while a small job was owed a slot.** A pool of small jobs with a minimum share of 90% got 4.9 of 8 slots in `PoolTest`. Whenever it reached its share, the large job
  refilled the queues, and each freed slot then went to a queued batch. Now a group at 1.25 times its share queues nothing while another competes, which gives over 6.5.
- **A start for each group every 10 s against starvation.** Three pinned simulator seeds broke invariant 9: a long batch held the group's share, and the bound counts other jobs' starts, not seconds.
- **The same rule per job, after 10 s of waiting.** Seed 60,000,716 still failed, because an outage had preceded the wait. The rule now counts only turns.
  After that, 3,000 schedules without pools and 3,000 with them passed.
- **Counting an isolated job as a competitor** closed the other jobs' queues although it waited only for its reserved worker (`StalledTaskTest`).

Shares are not rounded to whole slots, because 20% of 3 slots would become 33%. The last fraction of a slot is granted while the group's mean over a second is below its share.

## Measurements

`benchmarks/run pools --clicks 8000000 --seed 38 --cores 3 --workers 1 --runs 4`, on a shared machine with a load of 40 to 80 on 32 cores. The coordinator and the clients use the same 3 cores. All results were verified.

| | 0.3.0, on 8 slots | Now, median (all runs) | Target |
| --- | --- | --- | --- |
| Main job beside 50 clients, over its time alone | 8.1 | 1.81 (1.80, 1.67, 1.93, 1.82) | 2.2 |
| With a minimum share of 80% | | 1.33 (1.33, 1.33, 1.36, 1.19) | 1.35 |
| One client's p99 beside it, over its idle p99 | 12 | 2.3 (0.47 s over 0.20 s) | 4 |

An earlier series of two runs gave 2.29 and 1.36, 2.02 and 1.04, and 3.3; its first run began while the small query's code was probably still being compiled.
The ideal for 80% is 1.25. Planning, compilation and the clients run outside the slots, and no share limits them.
The 50 clients pay for it: their p50 rises from 3 s alone to about 7 s.

With three workers of one slot, three runs gave 3.06, 7.69 and 0.90 by default, and 1.67, 5.38 and 0.89 with the minimum share. The machine's load rose to 230 meanwhile, and the job alone took 10 to 45 s, so they resolve nothing.
A repetition at a load of 50 to 90 gave 1.77, 1.52 and 1.85 by default, and 1.07, 1.12 and 1.75 with the minimum share; the job alone fell from 16.6 to 11.6 s meanwhile.

A lone job takes the same path as before: it is one group, and no other competes. On alternating warm clusters from before pools and after the diagnosis changes, the main job's
last five runs used 28.2, 30.8, 28.6, 28.0 and 28.0 CPU s in its tasks before, and 30.6, 29.4, 28.7, 26.9 and 28.3 after. Wall times varied from 13 to 25 s with the machine's load, and resolve nothing.
