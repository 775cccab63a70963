# Late materialization

## Problem

On realistic logs (26 million clicks, URLs of 207 bytes) the main job took 245 to 347 CPU s, of which the shuffle was half. Each URL was
compressed, sorted, sent and decoded twice, although no operator looks at it except `DISTINCT`. The random stage's output, which is what a
checkpoint copies, was 3.6 GB.

## Options

| Design | Wide shuffles | Random stage, bytes per row | Outcome |
| --- | --- | --- | --- |
| 0.2.0 | 2 | 147 | |
| Keep the plan, and make the shuffle cheaper | 2 | 147, or about 290 uncompressed | Built too, since text inputs and computed columns need it. Competitive only where the link is memory |
| Partition the deduplication as the join, and store the random stage as a selection of the scan's segments | 1 | 43 | Not built. A selection refers to positions in one execution's segment, so a recomputed scan task invalidates it. It still writes 30 TB to local disks |
| Shuffle a row id, and read the payload from the table again | 0 | 43 | Chosen |

The last needs no new recovery rule. The payload's only copy is the pinned input, which is durable, and an id depends on nothing but the
files and the task count.

## Design

- **The id is the scan task and the position in that task's files,** not a count of emitted rows. A count would silently shift if the two scans
  ever pruned differently. With positions, a disagreement is a missing id, which fails the job.
- **The lookup is an ordinary scan merged with the sorted ids.** Random access by id was rejected: the ranges would be known only after the shuffle,
  which loses the read-ahead from S3.
- **Columns that the middle of the plan needs are read again too** (`click_id`, `visitor_id`, `click_ts`). The last shuffle then has 6 bytes per row.
- **`DISTINCT` compares a digest.** Comparing URLs only where the narrow columns tie (5% of rows) would still decompress every page, and add a stage.
  An unkeyed hash would let crafted input merge rows. Polymur has a proven bound for random keys, so two of them with keys drawn per job give about
  2^-100 per compared pair at 1,000 bytes. They cost 4.3 CPU s. SHA-256 was estimated at 5 s with CPU support and 11 s without, and not tried.
- **Operators that break ties by value stop the rewrite.** Breaking ties by row id would be as deterministic, but a cost estimate would then decide
  which row wins. So `ROW_NUMBER() = 1` over wide rows still shuffles them.

## Measurements

Idle machine, 16 cores, four workers, seed 101, three alternating runs each. The host's speed differed between the two series.

| Series | Commit and plan | Wall s | CPU s |
| --- | --- | --- | --- |
| 1 | 0.2.0 | 24.0, 17.1, 16.3 | 347, 258, 245 |
| 1 | `370ac674`, shuffled: packed identifiers, a reused zstd context and the new writer | 14.8, 13.2, 12.9 | 222, 197, 192 |
| 1 | `370ac674`, late | 11.6, 10.0, 10.0 | 171, 144, 144 |
| 2 | `370ac674`, shuffled | 21.3, 15.6, 15.3 | 290, 233, 228 |
| 2 | `370ac674`, late | 11.9, 11.2, 12.1 | 173, 162, 177 |
| 2 | `28efe8cb`, shuffled without compression | 14.2, 14.3, 10.6 | 190, 177, 156 |
| 2 | `28efe8cb`, late, with the new scan and an untrained start-up cache | 11.3, 11.3, 11.3 | 163, 162, 163 |

Late materialization alone saves a quarter of the CPU time, and shuffled bytes fall from 7.4 to 2.8 GB. The output grows by 5%, because rows of one
visitor are no longer adjacent.

**On test VMs the gain did not appear.** With 60 one-core workers and 20 one-core stores, the fastest job took 48.9 s against 49.3 s for 0.2.0, in
[runs that did not alternate](break-even-rule.md#test-vms). The second scan doubles the bytes read from the stores, which the cost model prices like a shuffle read.
That is the likely cause, but the shuffled plan was not run there.

## Wrong guesses

- **Bytes alone are not the cost.** The first cost model chose the late plan for simple data, where it took 86 CPU s against 66 to 79 for 40 million
  clicks, on a loaded machine. The extra shuffle and the lookup's sort cost per row. With 128 bytes per sorted row, simple data stays shuffled, and realistic
  data with string or `BIGINT` identifiers goes late. That constant is fitted to these three cases.
- **The scan's gain did not reach the job.** A scan alone fell from 30 to 17 CPU s, but series 2 shows 10 s for the job. The start-up cache stopped
  training on the main job between the same two commits, and the two effects were not separated.
- G1 regions of 4 MiB, so that a page of URLs is not a humongous array, moved the page faults into the collector: 166 CPU s against 162.

## Looking up the keys of a deduplication

The deduplication still shuffled `click_id`, `visitor_id` and `click_ts`, because later operators read them: 58 bytes per row, which it hashed, copied
into its table and shuffled again. Now the digest covers all keys, the aggregation emits only row ids, and a first lookup restores those three columns.
The random stage is that lookup, so the identifiers cross one shuffle.

26 million clicks, seed 101, two workers of two cores on a loaded machine, alternating. CPU seconds are those of the scan, the deduplication and the random stage.

| Build | Output lookup only, CPU s | With the key lookup | Shuffle written, MB | Shuffle read, MB |
| --- | --- | --- | --- | --- |
| Before the vectorized identifier packing and the one-pass digest | 37.7, 39.0 | 39.6, 39.3 | 2,815 to 1,871 | 3,622 to 2,678 |
| After them | 31.6, 32.7, 32.1 | 34.4, 33.0, 30.5 | 2,726 to 1,809 | 3,525 to 2,608 |
| 8 million clicks with `BIGINT` identifiers, first build, one run | 8.3 | 10.9 | 589 to 424 | 716 to 557 |

- **The estimated gain of 8 CPU s did not appear.** The third scan, the longer digest and a further shuffle of row ids cost what the strings' shuffle did.
  The rule stays for its bytes. The cost model now prices a sort per value as well as per row, and so rejects it for `BIGINT` identifiers. Short string identifiers are near the threshold.
- **The third scan reads a third of the table's bytes again,** from the worker's cache where the table is remote.
- **A digest alone needs a bound per job, not per pair.** No exact key limits the compared pairs any more, so the number of hashes follows the row count.
- Shuffling only the ids of duplicates would save the second narrow shuffle, about 1 s. A partial aggregation could not reduce a frequent row then, so it was not built.
- Three candidate plans read an Iceberg table's manifests three times. The table now keeps its file list per predicate.

**Co-partitioning was not built, and these figures are arithmetic.** Deduplicating by visitor would send 58 bytes per row, and then 15% of 41 bytes to each of two joins: 70 in all.
This plan sends 23 + 2 x 41 = 105, or 59 with the [shared filter](shared-plan-reduction.md). So co-partitioning would still win where the orders exceed the filter's capacity.
It needs a split of one partition by row hash, because the hottest visitors would otherwise be deduplicated on one core each, and the scheduler splits only by segment.

## What remains

One profile of 162 CPU s at `28efe8cb`, on a loaded machine. The floor is an estimate for this plan.

| Part | CPU s | Floor |
| --- | --- | --- |
| zstd: about 20 to write and 15 to read twice | 38 | 31 |
| The rest of both scans, with Snappy | 20 | 8 |
| The rest of the writer, and its files | 10 | 5 |
| Three narrow shuffles: writing 17, reading 7, transfer 6 | 30 | 12 |
| Operators and fingerprints 15, the lookup 5, the digest 4 | 24 | 12 |
| JIT compilers in four workers | 19 | 0 |
| Start-up, collection, other | 21 | 2 |
| Total | 162 | 70 |

First touches of heap pages are spread over these rows, and took 5 to 17 s depending on the host. Five times Spark's speed needs about 110 s. Not built:

| Idea | Estimated gain, CPU s | Obstacle |
| --- | --- | --- |
| Assume that rows with equal narrow columns have equal URLs, and verify that in the last stage | 20, and a third of the bytes read | A wrong assumption needs a second plan, every night on such data |
| Keep identifiers packed inside the operators | 8 | A new column encoding, in every operator |
| Partition the deduplication by visitor, so that 80% of its output stays in place | 3 on one machine; 30% of the shuffled bytes on a cluster | Needs partition owners, and a split of unlisted hot keys by row hash |
| One pass for both halves of the digest | 2 | A hand-written hash |
