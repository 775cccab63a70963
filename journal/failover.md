# Coordinator failover

## Problem

Work must resume within 5 s of a leader's death, without repeating logged work. The [job log](job-log.md) makes any takeover safe, so the only question is when to try one. A late takeover stalls all jobs; a needless one costs a registration round, and two coordinators that keep replacing each other stop the cluster.

## Failure detector

The first three options were compared by reasoning.

| Option | Weakness |
| --- | --- |
| A lease with an expiry time | Compares two machines' clocks |
| The standby pings the leader | A partition between just those two makes them replace each other for ever, although each works |
| A heartbeat object in the store | A heartbeat is an fsync. Beside a job that writes its output to the same disk, five log appends took 1.5 s in total, and six took 2.4 s. The timeout would have to be long |
| Heartbeat, then a probe | Chosen: three unchanged polls at 400 ms, then a 500 ms probe of the control port |

The probe must receive the leader's own epoch. A successful connection proves nothing: the kernel accepts for a paused process, and a restarted coordinator listens on the same port. Silence is counted in polls and not in seconds, so a standby that was paused itself, or whose store was down, does not wake up and depose a healthy leader.

Two slower rules (25 polls) cover a leader that answers but is useless: it cannot write to the store, or it has under half as many worker connections as the standby. Neither can oscillate, because the coordinator that loses is the worse one by the same measure.

## Measured

`benchmarks/run failover --clicks 10000000 --cores 8`, 4 workers, on a shared machine with a load average near 25. Seconds from the signal; all ten outputs matched the reference, with no recomputed task and no rollback.

| Signal | Takeover | First task logged by the new leader |
| --- | --- | --- |
| SIGKILL | 1.53, 1.17, 1.17, 1.57, 1.20 | 2.02, 1.69, 1.68, 2.09, 1.67 |
| SIGSTOP | 1.60, 1.91, 2.22, 1.83, 2.07 | 2.08, 2.48, 2.92, 2.33, 2.70 |

The difference between the two is the probe's timeout. Taking over on a refused connection alone would save about 1 s after a kill, and was not built: a firewall that rejects would look the same.

## Mistakes

- **A deposed leader kept its clients.** A leader learns of its fence from the store. One that was cut off from the store went on answering `RUNNING` for a job that its successor had finished. Stepping down at every store outage would turn an outage into `OUTCOME_UNKNOWN` for all clients. The workers tell the cases apart: they leave for a higher epoch, and stay during an outage. A leader with no store contact for 5 s and no worker now answers `NOT_LEADER`.
- **"Not found" is also a stale read.** A resumed leader does not know its successor's jobs, so it checks the log before it answers `JOB_NOT_FOUND`.
- **Job ids derived from submission keys** would have saved the key index. But a key that is reused after history has expired would give a new job the directory of an old one, and its cleanup would delete committed files. Ids are random.

## Standalone runs

A `run` has no standby; the next run in the warehouse cleans up after it, and must never touch a live one. A heartbeat cannot tell a paused process from a dead one, and a process id means nothing across containers. A file lock does both, so a free lock is the proof of death. Only a run on another machine is judged by its heartbeat, and then its log is kept, because it is the fence.

Deleting a run's directory is not atomic. If a kill left an old snapshot without the entries after it, the next run would replay a committed job as running, cancel it and delete its files. So the heartbeat object is deleted first, and a log without one is never replayed. `StandaloneTest` crashes a run after each of its store writes in turn. It found that the lock file must go last, or the remainder is stranded for ever.
