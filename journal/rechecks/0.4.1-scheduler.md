# Recheck of the last scheduler changes and the replaced fault tests

A model tester, who wrote none of these changes, tried to break them at commit 28a41365, on 4 shared cores.

## Replaced tests

| Test | Verdict | Passing runs |
| --- | --- | --- |
| `FaultTest` in `test_cache.py` | Stricter about the loss, but it no longer killed in a scan or with the default settings. It now has that round too, and the barrier keeps its jobs running | 1 before, and 5 with both rounds |
| `FaultHarnessTest` | As strict: `--await-fault` only delays the last job | 1 |
| `CommitFaultHarnessTest` | As strict: only the wait for a trigger is longer | 1 |
| `WorkerLossTest` | As strict: the same assertions, and a victim that has output | 1 |
| `RestoredPartsTest` | As strict, and it requires the marker. `RestoredStateTest` covers the time before the cleanup | 1 |
| `RandomBackupTest` | As strict, with the same draws. A backup lists each of two or more roots three times, so the fourth listing exists | 1 |
| `ProcessTest` in `test_python.py` | As strict. The pool returns the session's latest idle process, and evicts none between the two jobs | 1 |
| `AutoscalingTest`, `ClosedDefaultsTest` | The assertions are unchanged | 1 |

The ten new expected failures were read, and none depends on a race. Only the one with a clock, `clientLeavesAPausedLeaderWhoseConnectionStaysOpen`, was run; its leader stays paused for the whole wait.

## Scheduler

One regression was [found and fixed](../bugs/recovery/preemption-keeps-the-slow-execution.md). The runs below have that fix, on real processes with workers of one core.

| Run | Result |
| --- | --- |
| A long task's duplicate is preempted, and the remaining worker is then paused for good; without and with a failover | Another duplicate started, and the job succeeded after 37 and 43 s |
| Of 3 workers one is killed and one paused during the restores; without and with a failover | Right rows after 12 and 10 s |
| Of 6 workers 3 are killed, and reads of 5 or 6 checkpoints block for 6 s; without and with a failover | All slots had readers during the stall. Right rows after 11 and 14 s |
| The same, but the blocked reads never return | Every slot was blocked in such a read, and neither job ended in 100 s. Not compared with 0.4.0 |
| The tests of `scheduler` and `simulator`, with a new one of a failover during a wait for a slot | 683 passed |
| 9 combinations of a configured pool, name or label with `--set`, 2 of them with a named token | The command line wins, and a token's settings win over both. 3 had invalid input, which was refused |

The script `recovery-5` missed its 90 s once, and load explains that. Its job needs 13 to 16 s of CPU time.
Beside 6 busy loops it got 0.37 of a core, and two runs took 39 and 41 s. Beside 20 it got 0.2, and they took 85 and 86 s. Each run waited once for the preemption, and then advanced steadily.

Pool weights and minimum shares were checked only by `PoolTest`. No test ran on 32 idle cores.
