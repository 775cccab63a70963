# Planning by partition

## Problem

A query of 20 files in a table of 500,000 fetched 503 listing pages in sequence, or read all 1,095 manifests to sample 64 footers.
An archived file in the sample failed queries that did not read it. `to_date(ts) = ...` pruned nothing.

## Result

Seconds to submit on a new coordinator, with `benchmarks/scale/planning.py --baseline`, in alternating rounds. The coordinator, a worker, MinIO and
the proxy shared 4 cores of a machine whose load average was 30 to 70 on 32. That slows the new code more than 0.3.0, which mostly waits.

| Input, job | 0.3.0 | Now | Requests to the input |
| --- | --- | --- | --- |
| Directory, one partition | 65.5, 55.6 | 8.1, 4.6 | 608 before, 1,292 now |
| Directory, main job | 83.0, 72.6 | 20.2, 10.1 | |
| Iceberg, one partition | 26.6, 42.0 | 4.1, 1.9 | 1,207 before, 123 now |
| Iceberg, main job | 63.4, 62.4 | 9.5, 10.0 | |

The changes were not timed separately.

## Decisions

**No filter may influence a schema.** Sampling after pruning, which was the plan, would give `SELECT *` other columns under another filter. The sample is
therefore independent of the filter and bounded: 64 partitions, or 2 to 16 manifests. Archived files are left out of it, for all queries alike.

**All directory names are listed.** One `hour=x` in any day changes the type of `hour`. That costs one request per day, 1,095 of the 1,292, and is why a directory misses
the goal of 20 times: in a profile, 217 of 384 samples were in those requests, nearly all inside the SDK. Inferring types from the sample would remove them, but
a table that is read correctly today would then fail, or change its types with the filter.

**An unlisted directory may have no data file,** and then must not count. If all names give the same types as the sampled directories, it cannot matter. Otherwise everything is listed.

**Slow reads are hedged.** With a tail of 1% at 2 s, a round of 64 requests meets it with a probability of 47%, and planning has several rounds. `HedgedStore` repeats a read
after three times the recent median, for at most 5% of requests.

**Date functions become ranges in the planner,** so that manifests, partition transforms and row groups all use them. Inverting a function by binary search was rejected:
`to_date` is not monotonic where clocks go back across midnight, as in St. John's in 2006.

**A local directory is still listed twice,** because a lost mount looks like an empty directory.

## What failed

- The first concurrent listing took 39 s, of which the proxy needed 26 CPU seconds: its threads contended for Python's lock at a `stat` per key. It now formats its entries in advance, for both builds.
- At 2 million files a day has two pages, and the lister divided each day again by hour. The main job took 76 s to submit, and 40 s without that.

## Open

The pages of one flat directory are fetched in sequence; dividing its key range with `start-after` would fix that. A glob, a list of paths, a sharded bucket and an irregular local
directory hold one object per file while they are listed. The SDK's XML parser took 44% of the samples of a full listing.
