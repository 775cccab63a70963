# Plan revisions

## The problem

Release 0.4.1 logged a second plan, the fallback, for a broadcast that turned out oversized. It went in one direction, discarded every uncommitted stage, deferred no column,
and was planned for each job with an uncertain broadcast. An input that was estimated as large and was small stayed shuffled, sometimes by the very key that the script salts.

## How the leader plans again

| Option | Why not |
| --- | --- |
| Keep the optimized plan in the leader's heap | A new leader has none, and it holds every listing |
| Log the logical plan | Its tables are wrappers with behavior, not data. Each new operator would be a stored format |
| **Log the request, and analyze it again** | Chosen |

Analysis reads a catalog that may have changed, also by the job's own commits. The log therefore has each Iceberg table's metadata file, each view's definition, and the time of the listing.
Proving that those cover everything seemed hopeless, so the leader instead repeats the first plan and requires it to equal the logged one. Two requests with equal plans have equal results, whatever else differs.
That doubles the planning of a revision, and requires a repeatable planner: the digests' key had been drawn per call, and is now logged.

Logging the listings would grow the log with the files. The submit's leader keeps them under a soft reference. Another one lists again and omits newer files, which fails for a deleted file or one that was renamed into place.
The job then keeps its plan. This is the one case in which the fallback did more.

## Measurements and kept stages

A measurement is a row count with a **signature** of the logical rows. That hash ignores column ids and projections, and adds up filters and inner joins, so it survives another join order.
Widths are not carried over, since a projection has its input's signature. If the new plan still has the oversized broadcast, the leader plans once more with bounded broadcasts only.

A stage is kept if its operators, output, task count and inputs equal a new one's. New sizes change every automatic task count, so a stage that otherwise equals a started one first takes that one's counts.
A broadcast can read a finished hash shuffle. A worker's prefetches of a kept stage restart, since the new consumers may read other columns.

Making the larger input wait for the smaller idles slots, so at first the smaller one only ran first. The larger one's batches then took the slots between its stages, and only one of four runs was revised in time.
Now the larger shuffle waits if it has four times the work. Otherwise the revision is dropped once a quarter of that shuffle is done.
The first version missed `GROUP BY key HAVING ...` joined on that key, whose filter runs in the join's own stage. Such a filter now gets a stage whose rows stay in their tasks.

## Measurements

13 million realistic clicks, one warm worker of 4 cores, on a heavily loaded machine.

| Job | Before | With a revision |
| --- | --- | --- |
| An 805 MB broadcast, estimated at 17 MB, without the pilot | Fallback: 27.1 CPU s | 28.6 CPU s; one run each. Both discard the broadcast's 10 CPU s, which only [the pilot](pilot.md) saves |
| A left join with 89 kB of aggregated orders, estimated at 6 MB, under a threshold of 4 MiB; three warm runs each | 492 MB of shuffle, 7.6 to 8.3 CPU s, 2.4 to 2.5 s | **15 MB, 5.3 to 6.1 CPU s, 1.8 to 2.0 s** |
| An inner join whose runtime filter had already reduced the large side | 7.4 and 8.1 CPU s | 8.0 and 8.1 CPU s: no gain |

Other wrong estimates, such as of a join's order, cause no revision yet. Their stages are measured, but planning again would delay most TPC-DS queries for an unknown gain.

## Features that it meets

| Feature | Rule | Test |
| --- | --- | --- |
| Random stages, rollback | A kept stage keeps its attempt. A loss that only the new plan needs is rolled back without charge. New stages have their own range of attempt ids | `RevisionScheduleTest` |
| Fingerprints | New stages have new ids, so none is compared across plans | `RevisionScheduleTest` |
| Commits | The scheduler validates each revision against the committed groups and the outputs | `RevisionValidatorTest`, `PlanRevisionTest` |
| Failover, restored logs | Only the record matters. A worker takes the plan of each `StartJob` | `RevisionScheduleTest`, `RevisionInputsTest` |
| Speculation, deferred columns, errors | Equal rows and error codes with revisions forced and off, also through a failover and lost workers | `MeasurementDifferentialTest` |
| `MERGE`, `DELETE`, branches, seeded draws, several writes | Equal tables | `PlanRevisionTest` |
| Sessions, parameters, redaction | The request is only in the log, and ends with the job | `RevisionInputsTest` |
| Logs of 0.4.1 | A started fallback replays. One that has not started never does | `StoredFormatTest` |
