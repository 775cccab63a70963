# Scaling from 10 to 1,000 machines

The final figures and the hardware are in [performance](../docs/performance.md#cluster-size). All runs are single runs.

## Checking billions of rows

DuckDB could not read 70 GB through one machine's link in reasonable time. `lineal generate` is a pure function of the row
index, so `AttributionReference` derives the rows again and computes the summary without storing them. Its first
comparison failed: the launcher passed the seed as `1L`, which the parameter substitution turned into a string. After
that fix every run matched, at 25, 100, 250 and 2,000 million clicks.

## 10 and 100 workers (commit 8cd5e4b)

| Checkpoints | 10 workers, 3 stores | 100 workers, 30 stores |
| --- | --- | --- |
| None | 14.4 s | 28.8, 26.7 s |
| Every stage, in the store | 28.5, 26.5 s | 48.9, 42.4 s |
| Every stage, on peers | not run | 29.2 s |

- **The store limits the scan and the write.** A one-core MinIO moved about 35 to 45 MB/s. Workers' processes were busy
  for under a third of the time. Copies on peers cost 5% where copies in this store cost 60%.
- **Wrong guess: more data per worker would hide the fixed costs.** With 8 million clicks per worker the job took 80.8 s
  (76.3 s with peer copies; these two outputs agree with each other but have no reference). That is only 10% better per
  click, because the store's share does not shrink.
- **Shuffle stages slowed too:** deduplication from 2.6 to 6.2 s. On a sampled worker, kernel and tunnel time was about as
  large as user time, and up to 29% of the core was stolen by the host.
- `scan.tasks` also split the 64-row tables, so each broadcast had 100 segments. Broadcast scans now ignore it.
- Tiny stages waited behind the large scan, a saturated worker was falsely suspected, and queued batches counted as
  stragglers. Tiny stages now start at once, timeouts grow with observed delays, and queue time is excluded. The gain of
  each change alone was not measured, and the 10 and 100 series was not repeated after them.

## 784 workers (commit 2e57aba)

- Every batch of a shuffle stage sends a request to every worker, about 1.2 million requests per stage for slices of about
  50 kB. Process CPU per click doubles against 10 workers (4.7 against 2.4 µs), and the join stage takes 11 s for 0.5 s of
  task CPU per worker. Merging slices on the producers' side, or fewer and larger workers, would attack this; neither was tried.
- In the first run (710 cold workers, 84.3 s) three batches were retried after a peer closed a connection during its handshake.
- After 39 kills the observed loss rate made `checkpoint=auto` copy every stage to the slow store in later jobs. The scan
  then took 39 s instead of 12. The rule does not know the store's bandwidth.
- A store machine vanished during the first run with a leader kill. The job waited, since an unavailable store is no loss,
  and failed with `INPUT_CHANGED` when the machine returned empty. The run was repeated on regenerated input.

## Faults on 15 machines (commit 88818ca)

`FaultTestCommand` ran against 2 coordinators, 8 workers and 4 stores for 8 minutes, with partitions (some one-way), power
losses (three of all ten Lineal machines), pauses, and clocks 7 minutes ahead or 6 behind on five machines. Of 218 jobs, 201
committed and 17 were cancelled on request; 1,340 table reads saw no wrong or mixed result, and the workers' disks ended empty.

**Open:** the checker reported four stray one-byte `put-if-absent-probe` files in jobs' metadata directories, in a bucket
sharded over three endpoints. That violates P3's cleanup, and its cause is not established. The run was not repeated on later commits.
