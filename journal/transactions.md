# Transactions: record the decision, then roll forward

## Problem

Release 0.3.0 published the tables of a script one after the other, and only the job log knew the staged files. Killing a run that rotates
eight tables, and running it again, lost 100 of their 800 rows. Two groups of fixes had tried to infer what nobody had recorded:

- `CommitOrder`, `DataFlow` and `TableChange` guessed from the SQL which order makes a rerun harmless. No order does for a swap.
- `CommitAdoption`, `CommitAncestry`, `SnapshotHistory`, `EarlierCommits` and `RenamedTables` reconstructed a commit's outcome from snapshots, which expiry deletes.

## Options

| Option | Verdict |
| --- | --- |
| Recompute the unpublished statements | Inputs expire, and a second random draw breaks invariant 5 |
| Only the REST transaction endpoint | Optional, absent for directories, and not atomic in Iceberg's reference server. It is used as one way to publish |
| A record that readers resolve | Other engines read each table's own metadata |
| A record, markers in the tables, and one put-if-absent decision | Built. [The architecture](../docs/internals/architecture.md#commit-and-cleanup) has the steps |

## Decisions within it

- **No intent is logged.** The marker changes with the rows, so any number of different requests may be in flight, and the table's compare-and-swap applies one.
  The log has only the start and the commits. Both share their entries with other records, which removes one append from each commit.
- **The first publication is still revocable.** A strict reading of "decided" would block all tables when another engine writes between a kill and the recovery.
  A `REVOKED` marker competes for the same version instead. That also makes a single table the general case without a `PREPARED` marker.
- **A placeholder snapshot, not an empty one, excludes REST requests in flight.** An empty snapshot on `main` would show in the history, and would
  conflict with every job that had read the table, even after an abort. The cost is a gap in the sequence numbers. A catalog that does not check them
  lets a concurrent commit pass a marker, which then counts as another engine's write.
- **Record and decision are two objects.** One object would save a request, but a deleted directory would then look undecided, and be aborted after a part was published.
- **An abort is permanent only where a paused leader could decide again.** Otherwise cleanup deletes it, so that a failed job leaves no file.
- **An outcome can be newer than its tables.** The documented backup copies versions before files. A table that provably lacks its commit is published again.
- **Transaction directories outlive their snapshots.** Deleting them at expiry would bring back `OUTCOME_UNKNOWN` for each takeover after an expiry.

## What the simulation found

`TransactionSimulation` runs the production classes on threads of which one runs at a time, and switches, pauses or kills them at every request.

| Seed | Defect | Fix |
| --- | --- | --- |
| 498 | An endpoint applied one table and denied the next. The denial counted as "nothing applied", and the owner withdrew | A request to the endpoint always counts as possibly applied |
| 1381 | A cancellation aborted, cleanup deleted the abort, and the same leader's paused commit thread then won the decision | The owner refuses to send after it has reported an abort |
| 20065 | A cancelled leader deleted its undecided record, not knowing that a successor was publishing it | Only cleanup deletes, after the job's end is in the log |

Each of six removed safeguards violates a named invariant. The cluster simulation now runs the same classes in place of its own model of commits.

## A deadlock through a new table

Seed 6122 of the cluster simulation left two jobs waiting for each other until the 5-minute abort. One had skipped the missing table `t0` and marked `t1`. A third job created `t0`, and the second job marked it and waited for `t1`.

| Option | Verdict |
| --- | --- |
| Abort one of them at once | Fails a job without a conflict |
| Release one's markers while it waits | A paused release could arrive after that transaction's decision, and block it |
| **The job that holds the later table passes the other's marker, and keeps it** | Built. The other is still undecided, and sees the commit as it would see another engine's |

The job follows the chain of waits, so [longer cycles](bugs/commits/transactions-wait-wrongly.md) end in the same way.

## Latency

A one-row `INSERT` behind `s3_proxy.py` takes 1.57 s, against 3.39 s in 0.3.0 (medians of 12 jobs, one pair of runs on a loaded machine).
Independent requests overlapped, but a trace with a fixed latency (`small_insert.py --trace`) still showed 21 serial round trips. These were then overlapped, and none was dropped:

| Round trips saved | Change | Why it is safe |
| --- | --- | --- |
| 2 | The version that the process saw last is read, and its successor probed, beside the listing: at submit and at commit | It is used only if the listing ends there |
| 1 | That load starts beside the listing of the warehouse | The analyzer still resolves the name from the listing |
| 2 | The test of put-if-absent, the second check of the files and the check of the base run together | All three still precede the commit. Above 1,000 files the base is checked last, so that this check stays recent |
| 1 | The version hint is written beside the outcome | Both precede the job's success, and cleanup repairs the hint |

The median went from 1.74 s (9 jobs) to 1.38 s (15 jobs), in consecutive runs on 3 cores of a machine with a load of 45 to 50 on 32.
The 15 that remain are the key lookup, the table, its manifest list, the submit's log entry, the data file, its manifest, the commit's log entry, the record, the reads, the decision, the checks,
the version, the listing that confirms it, the outcome and the last log entry. At 65 ms each, and about 80 ms for the slowest of several, they take about 1.1 s without any CPU time.
The target of 1.13 s would need the key lookup beside planning, and a batch's manifest beside its last data file. Neither was built.

## Wrong guesses

- The scheduler first issued the transaction together with its start record. A job whose output filled the log's quota could then never end,
  because its stop waited for that record. The command now follows the record's durability, and until then the job ends without a request.
- Holding the leader's table locks between attempts looked harmless. After a restore, a job with the lock can wait for the marker of a job that waits for the lock.
