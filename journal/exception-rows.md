# One shuffle of keys, and only exceptions return

## Problem

In 0.3.0 four shuffles of the main job carry all 25 million rows, the keys are scanned three times, and the random stage holds every row (975 MB for
26 million clicks), although a tenth of them draw. A hand-written plan with one shuffle took 3 CPU s for the deduplication and both joins, against 28.

That plan assumes that `order_id` and `click_id` are unique, which the SQL does not say. Two orders with one id and different visitors compete in one
`ROW_NUMBER` partition, so the ranking needs its own shuffle. Two distinct clicks with one id both get the credit, so the credits must be joined back by key.

## Designs

| Design | Verdict |
| --- | --- |
| Split each operator into a hot and a cold copy, with the cold copies fused into one stage of several outputs | Not built. A stage has one output in the scheduler, the shuffle and the simulator. The join back would still need every cold key a second time |
| Ship only 64-bit hashes of the keys, and look up the true keys of the selected rows | Not built. It keeps the third scan of the key columns, which is about a quarter of the input at 30 TB |
| Ship the ids of all survivors, as 0.3.0 does | 54 MB, but two shuffles and two sorts of all rows |
| **Find a superset of the rows that matter in one stage, and run the unchanged plan on those** | Built. Selecting too many rows is harmless, so a frequent key needs no special join: its rows are spread, and all count as exceptions |

| Question | Choice | Rejected |
| --- | --- | --- |
| Where do the other rows get their values? | One default row of NULLs per scan task passes through the real operators. The tag then arrives as data over existing, fingerprinted edges | Computing defaults in the planner, which needs the attempt id of another stage from the scheduler |
| How does the join back stay exact? | Closure: a row that equals an exception in the keys of that join is one too | Speculating on unique ids |
| How does the second stage know that a row was spread? | The scan joins with the frequent keys, and ships the mark | The bitmap of `LaterHash`. Its 1% of false positives would be spread without being exceptions, and lose their matches |
| What is sampled? | One file of up to 16, and at least 8 files: 1.0 CPU s | The key column of all files, measured earlier at 3 to 4 CPU s |
| How are duplicates marked? | An operator that holds the pages and one least id per key | An aggregation joined back to a second read, which hashes each key twice |

## Measurements

26 million realistic clicks, seed 11, three warm workers of four cores on a heavily loaded machine; task CPU s, medians of two alternating rounds, outputs verified.

| Plan | Sample and scan | Middle stages | Last stage | Random stage | Shuffle written, read |
| --- | --- | --- | --- | --- | --- |
| Two lookups, as in 0.3.0 | 33.0 | 35.0 | 66.8 | 24.6 million rows, 975 MB | 1,753 MB, 2,553 MB |
| Exceptions: any click within 7 days before an order | 36.0 | 23.2 | 66.8 | 5.4 million, 224 MB | 2,038 MB, 2,261 MB |

**Wrong guesses.** The stage that finds the exceptions was expected to take 8 CPU s, and took 13.5: general operators format each identifier as text again, and hash it
three times. The last stage was expected to gain from sorting a fifth of the rows, and did not measurably.

**The cost model chose the plan for simple data too, where it loses.** On 30 million simple clicks its estimate was 0.63 of the early plan's, but it took 56 task CPU s
against 48, and wrote 993 MB against 828, since the early plan's rows are clustered by visitor. Such rows shrink to 30 bytes in a shuffle, which the model ignores.
So where no other lookup beats the early plan, exceptions must halve the estimate. Their random stage was 211 MB against 907 there, so a cluster with frequent losses may still prefer them.

### With the as-of join

Counting only each order's best clicks as matches took the random stage from 5.4 to 3.6 million rows, and from 224 to 151 MB. The CPU time did not change measurably.

Then `benchmarks/run main_job --seed 907`, an unused variant, ran on 16 cores of an otherwise idle VM: three alternating rounds, all verified, commit `131e51de`.
The host was noisy; in the second round of the new commit its CPUs waited 346 s, against 10 to 66 s in the others.

| Engine | Wall s | CPU s | Random stage, GB |
| --- | --- | --- | --- |
| Polars | 12.8, 10.1, 11.5 | 176, 137, 159 | |
| 0.3.0, fresh processes | 12.0, 11.5, 11.3 | 154, 160, 157 | 0.87 |
| Exceptions, fresh processes | 13.5, 20.6, 10.8 | 176, 194, 151 | 0.14 |
| 0.3.0, running cluster | 9.0, 9.6, 7.6 | 123, 122, 109 | 0.87 |
| Two lookups in the new commit, running cluster | 9.4, 10.0, 9.0 | 125, 137, 127 | 0.87 |
| Exceptions, running cluster | 8.7, 10.1, 10.7 | 123, 132, 138 | 0.14 |

**The main wrong guess: the plan was to save 16 to 25 CPU s, and by itself saves none.** The middle stages lose about 10 s, but the first scan gains about as much, because
it now parses and shuffles both identifiers. The hand-written plan never converts them back to text. The plan is the default for its random stage, which is 0.16 of the former one,
and because it reads the input twice instead of three times.

A quieter series at `a516f02b` ([figures](performance-0.3.0.md#comparison-with-release-030)) shows a loss against 0.3.0: 133 CPU s against 110 on a running cluster.
It includes the portable encodings and the wider row clustering, and was not divided among the three changes.

## A wrong result

An independent test found that the lookup ignored Iceberg's delete files. That was harmless while it emitted only the row ids that it was given; as default rows, deleted rows came back.
The differential test had used only plain Parquet files.

## What remains

| Idea | Evidence |
| --- | --- |
| Fewer tasks after the exceptions | The joins inherit 1,072 partitions from the shuffle of all keys, for a seventh of the rows |
| `ROW_NUMBER` as a deduplication; jobs that end in an aggregation; several outputs of one view | The rule does not apply to them |
| Delete the masking form of the [shared filter](shared-plan-reduction.md) | It still serves the plans without exceptions |
