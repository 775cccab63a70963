# The simulator

## Problem

The failures that matter need an exact ordering: a success between a decision and its consequence, a kill between
a write and its report, two leaders. Real processes reach a few hundred schedules per hour. And a checker that asks
the scheduler which attempt a file belongs to can only confirm the scheduler's own opinion.

## Modelling the data

| Option | Why not |
| --- | --- |
| Real rows through the real operators | Milliseconds per batch; a million schedules need microseconds |
| A vector of attempt numbers per output | Attempt numbers are the scheduler's bookkeeping. It misses a duplicate that replaces the accepted execution, and a stage with a false label |
| One value per task, hashed from all values read and from a fresh draw if the stage is really random | Chosen |

Each output keeps references to the outputs that it read. At a publication the checker walks them and requires one
value for every task. The values double as fingerprints, and they do not depend on how tasks were batched.

Log entries hold an index into a table of records, not encoded records; one test encodes every record and message of
100 schedules instead. Commits use the production put-if-absent with read-back, on numbered objects without Iceberg
metadata. A schedule has about 230 scheduler events and takes 1.5 ms of CPU time.

Each schedule enables a random third of the fault kinds, and some faults are timed to follow a prepare, an intent, a
rollback or a job's end by up to 60 ms. Those steps last milliseconds, and uniform faults would rarely meet them.

## Does it detect anything?

The first 53,000 schedules all passed, which proves nothing about a new checker. So each protection was removed in
turn. The last column turns the invariant checks off, and leaves what a user can see: published data, reported
outcomes, stray files, hangs and crashes.

| Removed protection | Failing schedules of 20,000 | Visible to users |
| --- | --- | --- |
| `ROLLBACK` | 4,927 | 2,496 |
| `TRANSITIVE_ROLLBACK` | 1,182 | 952 |
| `STALE_ATTEMPT_CHECK` | 296 | 5 |
| `EXECUTION_IDS` | 78 | 78 |
| `FINGERPRINT_CHECK` | 266 | 266 |
| `WRITE_AHEAD` | 20,000 | 602 |
| `PUBLISHED_CONSUMER_CHECK` | 296 | 270 |
| `INTENT_RESOLUTION` | 263 | 240 |
| `REPEATED_CLEANUP` | 1,217 | 1,217 |
| `FENCING` | 864 | 847 |
| `COMMIT_READ_BACK` | 1,344 | 1,344 |

Three lessons came from this table.

- Protections overlap. Without transitive rollback, the check before the commit turns the wrong result into an
  error, and without execution ids in adoption, the fetch by id still fails safely. Those removals take the second
  layer away too.
- A stale success is accepted far more often than it is published, because a rollback also deletes the old attempt's
  segments. The invariant check finds it about sixty times as often as the data check does.
- A commit that was prepared before a rollback is wrong only if the prepare outlasts the whole rerun. Random
  schedules hardly reach that, so it has a scripted test.

## What it found

One defect, in code added after the first version. With restores and peer copies a segment can have two holders, and
"two holders need no further copy" was applied to every segment. When the checkpoint of such a segment was damaged and
a `COMMIT` waited for it, the job hung until its progress timeout: 17 of 1,000,000 schedules, none of the first
60,000. The condition is fixed, and because a commit depends on these copies, they are now also requested
periodically from the state and not only at the events that change it.

The timed mode found that direct reads of checkpoints miss P5 at 400 workers; see
[checkpoint-policy.md](checkpoint-policy.md).

## What it cannot find

Workers and the coordinator's threads are models. A call of the job log is atomic with respect to other processes,
apart from writes that land late; the log's own tests interleave its requests. Times come from fixed distributions, so
false suspicions on saturated machines showed up only on real ones.
