# Progress, error positions and CPU time

## Remaining time

Task counts said "212 of 214" for 16 of a job's 27 s, and "0 of 192" for its first 30 s. The hard case is the main job: at a third of its time, its largest stage has not started.

Errors are the largest from a third of the job on, relative to its time. The input has 8 million clicks, the worker 3 slots, and the machine was loaded.

| Model | Main job: first run; warm | No lookup | One lookup | Copy | Aggregate | Sort |
| --- | --- | --- | --- | --- | --- | --- |
| A stage costs its input bytes, three times that if it writes a table; running batches by their rows | 67%; 26%, 50% | 813% | 1,385% | 19% | 17% | 68% |
| Input bytes plus 1.75 times output bytes; rows blended with the job's rate for 2 s | 28%; 16%, 14% | 8% | 21% | 24% | 42% | 24% |

- The first model's large errors were spikes at the start of a stage: a batch that has waited for its input and then read one page seems to be very slow.
- Its steady errors came from the output. Scans cost 2.1 to 6.6 ms per estimated MB, depending on how much of it they shuffle. The factor 1.75 was fitted to these same six jobs, so the table is no test of it on others.
- The aggregate got worse. The planner estimated its second stage's input at a third of the real size, which the first model's too high write cost had hidden.
- Beside small queries the estimate vanished whenever they held every slot between two stages. The job's mean slot count over the last second now counts too.
- The previous run of the same script would predict a nightly job better, but says nothing about a first run, or a changed plan. It was not built.

In `benchmarks/run pools`, five warm runs of the main job alone had errors of 7% to 17%. The first job of a process without the start-up cache had 74%: its early stages are slow only because they are not compiled yet.
Three one-slot workers gave 9% to 27% warm, on a more heavily loaded machine. Beside 50 clients without a minimum share, the errors were 19% to 46%.

## Error positions

The planner rewrites expressions and compares them by value, for common subexpressions, group keys and shared stages. A position in `Call` would make equal calls differ.

| Option | Why not |
| --- | --- |
| A table from call to position beside the plan | Every rewrite changes the keys |
| Finding the failed call in the SQL text afterwards | An implicit cast is not in the text |
| A component whose values are all equal (`ErrorSite`) | Chosen: records keep their generated equality, and a rewrite that copies a call keeps its site |

The analyzer gives each syntax node's site to the calls that it produced. A node around each compiled call catches its errors, at one method call per page.
Calcite's span of an operator omits the parentheses at the ends of its operands, which are added when the job fails.

## CPU time

| Fault | Cause | Now |
| --- | --- | --- |
| 50 clients' jobs reported 886 CPU s in 12 s on 8 cores | Each was charged the coordinator's whole time | It is divided among them. One counter per process hands each nanosecond out once, also to a worker in the same process |
| A job cancelled after 58 CPU s reported 1.2 s | Only reports counted, and they came after the end | Each batch has its own share of its process's time, which heartbeats carry |
| 20.6 s became 18.4 s in a failover | The coordinator's part was added outside the log | It is in the logged report. While the job runs, unaccepted time is logged when it has grown by a second and 5% |

## The UI's failover

The first version moved to any known coordinator that claimed to lead the same cluster, and passed the token. The cluster id is public, so a program on a dead standby's port would have received it.
The page now verifies the same proof as the Java client.
